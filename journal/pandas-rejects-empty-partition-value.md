# pandas rejects an export with an empty partition value (YL8, open)

**Found by** the clients tester (a model), with `customer(...)` and an address without a label.

**Cause.** pyarrow reads `__HIVE_DEFAULT_PARTITION__` as a null in a dictionary, which it cannot convert for pandas. It fails in the same
way on a directory that pandas itself wrote.

**Not fixed.** Another directory name would break the readers that follow the released documentation. `dtype_backend="pyarrow"` does not
help. Passing `partitioning` does, and `docs/export.md` shows it.

**Test.** `test_pandas_reads_a_partition_with_an_empty_value` in `tests/test_export_readers.py` checks that call, and expects the default one to fail.

**Tried**, on directories written with pyarrow:

| Layout | pandas | Other readers |
| --- | --- | --- |
| The partition's column also in each file | The same error | |
| `%5F_HIVE_DEFAULT_PARTITION__` | The same error | DuckDB returns that name as the value. |
| `NAME=`, without a value | Reads it | Spark's source asserts that a partition's value is not empty. |
