# An export that had lost every part passed the ingest's check (XC9)

**Found by** the tester of the client fixes (a model). The other files were stored with exit status 0.

**Cause.** Manifests were found only through their parts.

**Fix.** The directory listing collects them too.

**Cost.** None.

**Test.** `test_export_that_has_lost_every_part_is_refused` in `tests/test_ingest_misreads.py` failed without the fix.
