# A NumPy duration in a manifest becomes nanoseconds

**Found by** the clients tester (a model).

**How it shows.** An ingest converts a pandas timedelta column `duration_ms` to milliseconds. With values of the same column as a NumPy array,
a `ranks` job succeeds, but ranks 2 s as 2,000,000,000 ms.

**Cause.** `_convert_numpy_value` calls `tolist()`, which returns plain integers for `timedelta64[ns]`. A value in milliseconds raises
`TypeError`, and the leader refuses the integers of `datetime64[ns]` as Unix nanoseconds.

**Fix.** NumPy durations and times of every unit raise `TypeError`, since the client does not know the column's unit.

**Test.** `tests/test_python_values.py`.
