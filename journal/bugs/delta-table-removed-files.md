# A Delta table's removed files are ingested

**Found by** tester of the clients and connectors (a model). It was a lead from reading. A table of two rows that delta-rs 1.5 had
overwritten with one row gave three records.

**Cause.** `_delta_log` is hidden, and the files of earlier versions stay beside the current ones.

**Fix.** For a table, a directory above it or one of its partitions, ingest replays the JSON commits. It refuses a file that is
removed, uncommitted or has a deletion vector. Files that are named one by one are not checked.

**Cost.** Checkpoints are not read, so a table is also refused once the commits that added its files have expired.

**Test.** `tests/test_ingest_table_formats.py`.
