# A pandas index with a column's name is dropped (WH5)

**Found by** tester of the remaining leads (a model). `ingest_table` drops a pandas index that has a column's name but other
values.

**Cause.** The client compares only the names.

**Fix.** The index is dropped only if it equals the column, converted to the index's type. Otherwise the client raises
`ValueError`.

**Cost.** An index that was computed from its column by more than `astype`, as by rounding, is refused too,
unless it [has times](derived-time-index-refused.md).

**Test.** In `tests/test_ambiguous_input.py`: `index_with_the_name`, and `index_that_repeats_a_column` for equal values.
