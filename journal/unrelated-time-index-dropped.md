# An unrelated time index is dropped (YV7, open)

**Found by** tester of the client fixes (a model). `ingest_table` ignores a time index with the name of a column that has other
text or times.

**Cause.** An index that was parsed, rounded or converted from its column must be ignored, and its derivation is unknown.

**Fix.** Requiring equal values refused `df.set_index(pd.to_datetime(df.ts))`, which earlier releases accept.

**Cost.** None.

**Test.** The expected failure `test_a_time_index_with_the_name_of_an_unrelated_column_is_refused`.
