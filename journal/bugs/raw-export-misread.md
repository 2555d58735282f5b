# A raw export was split by the wrong columns, or taken for gzip (NL4, NL21)

**Found by** the second clients tester (a model). An export of `value, key` was read as `key, value`. A part whose first record
starts like a gzip file was refused.

**Cause.** The target's schema outranked the manifest's, and every file was probed for compression.

**Fix.** The manifest's schema splits the records, which are then matched by name. A `.raw` file is never decompressed.

**Cost.** None.

**Test.** `test_raw_export_is_read_with_its_own_columns` in `tests/test_ingest_misreads.py` failed without the fix.
