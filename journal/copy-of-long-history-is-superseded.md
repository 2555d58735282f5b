# A copy of a log with over 64 versions cannot grow

**Found by** the registry tester (a model).

**Symptom.** A log with 66 stored versions is copied, and both then grow into different rows. The copy is refused because it "does
not start with" its stored records, which it does. Release 0.4.0 stores its new rows. If the copy was also renamed, both releases
store it in full.

**Cause.** `append_to_history` drops copies from `kMaxHistorySizeForCopies` entries on, and the log's own versions count toward
that limit. Nothing then keeps the copied version from being superseded.

**Fix.** Open. Proposed: count only copies toward the limit, and never supersede the version of the file's own path.

**Test.** `open_registry_finds: a_copy_of_a_log_with_many_versions_grows`.
