# `ingest_table` refuses a batch that differs only in nullability

**Found by** the readers and disks tester (a model).

**How it shows.** A `RecordBatchReader` declares a nullable field, and a batch has it as required, as Parquet files of different writers can. The
ingest raises `ArrowInvalid`, which names no field. 0.4.0 stores the batch correctly.

**Cause.** Since the [reader is iterated directly](stream-batch-read-with-first-schema.md), the IPC writer compares whole schemas, including
nullability.

**Fix.** The stream is written with every field nullable, including those of structs and lists. A batch is cast to that schema if it differs
only in nullability. Any other difference raises `ValueError` with both schemas.

**Cost.** None: the cast copies no values.

**Test.** `differ_in_nullability` and `in_a_later_batch` in `tests/test_python_values.py`.
