# `ingest_table` fails for a required field with pyarrow 15

**Found by** the Delta Lake tester (a model).

**How it shows.** The package declares `pyarrow>=15`. With 15.0.2, any table with a non-nullable field raises `AttributeError`. 0.4.0 stores it.

**Cause.** The [fix for nullability](stream-batch-refused-for-nullability.md) calls `RecordBatch.cast`, which pyarrow 15 lacks.

**Fix.** The batch is cast as a table. There is no cost.

**Test.** The nullability tests of `python_values` cover the cast, but only with the project's version of pyarrow.
