# An unlinked file was refused (XC8)

**Found by** the tester of the client fixes (a model). It came from the fix of NL3, and was never released.

**Cause.** Such a file has no canonical path.

**Fix.** It is then not compared with the others.

**Cost.** None.

**Test.** `test_unlinked_file_is_ingested` in `tests/test_ingest_misreads.py` failed without the fix.
