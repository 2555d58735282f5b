# A gzip file named .raw was not decompressed (XC5)

**Found by** the tester of the client fixes (a model). It came from the fix of NL21, and was never released.

**Cause.** Every such file was exempt from the probe.

**Fix.** Only the parts of an export are.

**Cost.** None.

**Test.** `test_compressed_file_named_raw_is_decompressed` in `tests/test_ingest_misreads.py` failed without the fix.
