# `ingest_table` changes the times of an `object` column (Open)

**Found by** the clients tester (a model).

**How it shows.** `pd.concat` of frames with zoneless and zoned times, or with dates and times, gives an `object` column with intact
values. Its ingest returns a receipt and no warning. With `timezone="Europe/Paris"`, 12:00Z after a zoneless row is stored as 11:00Z.
In the other order, the zoneless times are read as UTC. After a `date`, every time is truncated to midnight. Each frame alone is stored correctly.

**Cause.** `convert_data_frame` leaves `object` columns to `pa.Table.from_pandas`, which takes the type and zone of the first value and
coerces the others.

**Test.** `test_time_objects_of_several_kinds_keep_their_values` in `tests/test_open_client_finds.py` is an expected failure.
