# A repeated expiry without request_id returns an earlier result (CO4)

**Found by** core tester (a model).

**Symptom.** `POST /v1/datasets/NAME/expire` with a relative time, such as `{"before": "today-30d"}`, returns
`is_finished: false`, and its client does not poll again. An equal request within 24 hours of that operation's end gets
`is_finished: true` with the earlier `sequence` and `removed_record_count`, and removes nothing. The CLI is not affected,
since it sends a `request_id`.

**Cause.** `poll_request` (`src/coordinator/storage/dataset_routes.cpp`) keeps the uncollected result under the body's
text, although that text resolves to another time by then. Only `compact`, `replace` and `delete` discard a result after
later ingests.

**Fix.** The uncollected result of a request with a relative time is kept as briefly as a deletion's, and not past a later ingest.

**Test.** `tests/test_repeated_expiry.py`.
