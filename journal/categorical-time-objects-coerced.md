# `ingest_table` changes the times of a categorical column

**Found by** the readers and disks tester (a model).

**How it shows.** A column of zoneless and zoned times is [refused](mixed-time-objects-coerced.md), but not after `astype("category")`. With
`timezone="Europe/Paris"`, 12:00Z is then stored as 11:00Z. After a `date`, times are truncated to midnight. 0.4.0 does the same.

**Cause.** `convert_data_frame` checks only temporal Arrow types and `object` columns. This one is a dictionary, and its categories have the mixed
objects.

**Fix.** The check applies to a dictionary's value type and to the column's categories, including unused ones, which Arrow converts too.

**Cost.** None.

**Test.** `test_time_objects_of_several_types_are_refused` in `tests/test_python_values.py`.
