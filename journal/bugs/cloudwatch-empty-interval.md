# A CloudWatch CSV without events failed the ingest (IN13)

**Found by** the input tester (a model). Its header matched no column.

**Cause.** The file was recognized only by a row.

**Fix.** A file without rows whose fields are all CloudWatch's is an empty interval.

**Cost.** None.

**Test.** `cloudwatch_without_events` in `tests/test_ingest_misreads.py` failed without the fix.
