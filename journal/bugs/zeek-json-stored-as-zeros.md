# Zeek JSON is stored as zeros (YV2)

**Found by** tester of the client fixes (a model). An ingest without its dataset's `--map` options stored zeros in every column.

**Cause.** The fix of YL5 let every column be absent from Zeek's and nfdump's JSON.

**Fix.** Only a column that follows the whole `flow` schema, and is no timestamp, may be absent.

**Cost.** Other schemas need each key in a file's first records, or `--set`, as in 0.3.0.

**Test.** In `tests/test_ingest_mapping.py`: `absent_key_is_refused`.
