# An unrelated time index was dropped (YV7)

**Found by** tester of the client fixes (a model). `ingest_table` ignored a time index with the name of a column that has other
text or times.

**Cause.** An index that was parsed, rounded or converted from its column must be ignored, and any column of text or times passed for its source.

**Rejected.** Requiring equal values refused `df.set_index(pd.to_datetime(df.ts))`, which earlier releases accept. A tolerance of one
day would drop an index of end times beside a column of start times.

**Fix.** The column is parsed, and each row must differ from the index only by a zone's offset and by less than the index's own
resolution, or lie in its period. Any other index raises `ValueError`. That includes `df.host.str.lower()`: the client cannot tell it
from an unrelated index, whose values would be lost.

**Cost.** An index that was parsed with a format that pandas cannot infer needs `reset_index(drop=True)`.

**Test.** In `tests/test_ambiguous_input.py`: `unrelated_column` and `derived_from_its_column`.
