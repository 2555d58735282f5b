# A pandas index with a column's name is dropped (WH5, open)

**Found by** tester of the remaining leads (a model). `ingest_table` drops a pandas index that has a column's name but other
values.

**Cause.** The client compares only the names.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `index_with_the_name` in `tests/test_ambiguous_input.py`.
