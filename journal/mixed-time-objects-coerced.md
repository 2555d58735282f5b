# `ingest_table` changes the times of an `object` column

**Found by** the clients tester (a model).

**How it shows.** `pd.concat` of frames with zoneless and zoned times, or with dates and times, gives an `object` column with intact
values. Its ingest returns a receipt and no warning. With `timezone="Europe/Paris"`, 12:00Z after a zoneless row is stored as 11:00Z.
In the other order, the zoneless times are read as UTC. After a `date`, every time is truncated to midnight. Each frame alone is stored correctly.

**Cause.** `convert_data_frame` leaves `object` columns to `pa.Table.from_pandas`, which takes the type and zone of the first value and
coerces the others.

**Fix.** An `object` column that becomes a time column must have values of one type. Otherwise the client raises `ValueError`, which names it. That costs one pass over such a column.

**Test.** `tests/test_python_values.py`.
