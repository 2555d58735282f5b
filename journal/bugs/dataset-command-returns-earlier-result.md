# A dataset command returned an interrupted command's result (ST7, H10)

**Found by** the storage tester and the history tester (models).

**Symptom.** The client of `undo` or `compact --net` died, the dataset changed, and the same command within 10 s exited 0
with the old count and changed nothing.

**Cause.** `OperationRunner` kept uncollected results by route and body, and two commands had the same body.

**Fix.** Each command's body has a random `request_id`. For an HTTP request without one, a result records the dataset's
instance and ingest count. After a drop the request fails with 409, and after an ingest a compaction or replacement runs
once more. Running it after every ingest was rejected: a client that polls more slowly than ingests arrive would never
finish. An equal request without an ID that arrives during the operation cannot be told from a poll, and joins it.

**Also checked.** Ingest uses the runner under its upload ID. Batch submission already had a request ID.

**Cost.** None.

**Tests.** In `tests/test_repeated_dataset_commands.py`: `test_undo_ignores_the_result_of_an_interrupted_one` and
`test_net_compaction_ignores_the_result_of_an_interrupted_one`.
