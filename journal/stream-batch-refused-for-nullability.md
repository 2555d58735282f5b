# `ingest_table` refuses a batch that differs only in nullability

**Found by** the readers and disks tester (a model).

**How it shows.** A `RecordBatchReader` declares a nullable field, and a batch has it as required, as Parquet files of different writers can. The
ingest raises `ArrowInvalid`, which names no field. 0.4.0 stores the batch correctly.

**Cause.** Since the [reader is iterated directly](stream-batch-read-with-first-schema.md), the IPC writer compares whole schemas, including
nullability.

**Test.** `test_a_stream_accepts_a_batch_that_differs_only_in_nullability` in `tests/test_open_reader_finds.py`.

**Open.**
