# An Arrow file with the value ARROW1ARROW1 was refused

**Found by** a tester (a model) that compared releases. 0.2.0 read it.

**Cause.** The fix of CL17 took every match for the boundary of two files.

**Fix.** A match counts only if the bytes before it open as an Arrow file. The search in Parquet files already omits the values.

**Cost.** None.

**Test.** In `tests/test_ingest_misreads.py`, `magic_number_in_arrow_value` failed without the fix.
