# A link to a Delta partition was not checked (YV5)

**Found by** tester of the client fixes (a model). Removed rows were accepted through a symbolic link to a partition.

**Cause.** The search for `_delta_log` was lexical.

**Fix.** It resolves the directory's links first.

**Cost.** None.

**Test.** `tests/test_ingest_table_formats.py`, in each case.
