# A wrong clock erased batch IDs and results (NC1)

**Found by** the core tester (a model).

**Symptom.** After the leader's clock had been 36 days ahead for a second, or behind during an ingest, a repeat was
stored twice. Named results were deleted too.

**Cause.** Ages were differences of wall clock times.

**Fix.** Ingests, results and held snapshots age by a retention clock, which each leader continues from the catalog with
its monotonic clock. The leader stores it with every ingest and every 10 minutes. At an upgrade, each dataset's newest
ingest and the newest batch start at age 0.

**Also checked.** Upload IDs and leader epochs follow the wall clock but never fall. The `--allow-future` guard and the
age of quarantined files still use it.

**Cost.** Time without a leader does not count, and a leader change can lose 10 minutes, so data is kept longer than
before. One more commit record of about 80 bytes per ingest, in the same write. Batch records have version 4.

**Test.** `tests/test_retention_clock.py`, which shifts the clock of one process. Sanitized builds skip it.
