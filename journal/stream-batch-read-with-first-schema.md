# `ingest_table` stores a batch's bytes under another type

**Found by** the clients tester (a model).

**How it shows.** A `pa.RecordBatchReader.from_batches` stream declares `int64`, and a later batch is `float64`, as the chunks of
`pandas.read_csv(chunksize=...)` can be. The ingest returns a receipt, and stores 3.0 as 4613937818241073152. A batch with its columns in
another order is stored with their values swapped.

**Cause.** `Client.ingest_table` wraps its argument in `pa.RecordBatchReader.from_stream`. The C stream interface passes buffers without
types, so every batch gets the declared schema, and the IPC writer's comparison of schemas cannot fail.

**Fix.** A `RecordBatchReader` is iterated directly, so the writer compares each batch's schema. Another producer's C stream cannot be checked.

**Test.** `tests/test_python_values.py`.
