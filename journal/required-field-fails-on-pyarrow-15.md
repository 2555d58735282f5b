# `ingest_table` fails for a required field with pyarrow 15

**Found by** the Delta Lake tester (a model).

**How it shows.** The package declares `pyarrow>=15`. With 15.0.2, any table with a non-nullable field raises `AttributeError`. 0.4.0 stores it.

**Cause.** The [fix for nullability](stream-batch-refused-for-nullability.md) calls `RecordBatch.cast`, which pyarrow 15 lacks.

**Proposed fix.** Write `pa.Table.from_batches([batch]).cast(schema)`. The test compares the declared version with the source, since the tests have
only one pyarrow.

**Test.** `test_the_minimum_pyarrow_version_can_write_a_required_field` in `tests/test_open_table_finds.py`, an expected failure.
