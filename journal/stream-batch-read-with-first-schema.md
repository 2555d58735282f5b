# `ingest_table` stores a batch's bytes under another type (Open)

**Found by** the clients tester (a model).

**How it shows.** A `pa.RecordBatchReader.from_batches` stream declares `int64`, and a later batch is `float64`, as the chunks of
`pandas.read_csv(chunksize=...)` can be. The ingest returns a receipt, and stores 3.0 as 4613937818241073152. A batch with its columns in
another order is stored with their values swapped.

**Cause.** `Client.ingest_table` wraps its argument in `pa.RecordBatchReader.from_stream`. The C stream interface passes buffers without
types, so every batch gets the declared schema, and the IPC writer's comparison of schemas cannot fail. A fix that iterates the caller's
reader must not let `_run_command` suppress a `BrokenPipeError` of that reader.

**Test.** `test_a_batch_with_another_type_than_its_stream_keeps_its_values` in `tests/test_open_client_finds.py` is an expected failure.
