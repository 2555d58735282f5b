# `batch repair` accepts a bucket's object that is damaged at the same size

**Found by** the developer who added [content hashes](damaged-export-file-is-kept.md) (a model), as their limit.

**Cause.** Only the manifest of an incremental export had ETags, and only the next export compared them.

**Fix.** Every manifest in a bucket has each part's ETag as `version`, and an object with another ETag counts as missing. The listing has the ETags, so this needs
no request. A content hash was rejected, since each check would download the export.

**Cost.** A copy of an export whose objects have other ETags counts as damaged, so a repair writes it again. An older manifest without ETags is still compared by size.

**Test.** `a_repair_replaces_a_part_that_is_damaged_at_the_same_size` in `tests/test_export_other_jobs.py` failed for a bucket without the fix.
