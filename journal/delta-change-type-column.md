# A Delta Lake file with `_change_type` was refused (IN15)

**Found by** the input tester (a model).

**How it showed.** A change data feed leaves this null column in data files, and the ingest failed with "Tercet has no nulls".

**Cause.** The schema was inferred from all fields of the first file.

**Fix.** Inference omits each field that the table's schema lacks, ignoring letter case. It costs nothing.

**Test.** `test_a_column_that_the_schema_lacks_is_not_inferred` in `tests/test_ingest_delta_history.py`.
