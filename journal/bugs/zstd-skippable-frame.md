# Files from pzstd were refused (IN10)

**Found by** the input tester (a model). They were called binary.

**Cause.** They start with a skippable frame, whose magic numbers were unknown.

**Fix.** All 16 are recognized.

**Cost.** None.

**Test.** `skippable_zstd_frame` in `tests/test_ingest_misreads.py` failed without the fix.
