# A retraction hides the second reporter of a Google Cloud connection

**Found by** the ingest tester (a model).

**Symptom.** A file has a connection's `SRC` and `DEST` reports of 1,000 bytes each, and a small entry with its `sign: -1` row. The ingest exits with 0 and stores 2,000 bytes. Without the two small rows it is refused. A regression of 93c8c95e.

**Cause.** `check_connection` returns if any row is a retraction, and Google's key has only the endpoints, for all intervals.

**Fix.** A Google row keeps its reporter and a hash of its time and counters, also if it is a retraction. It cancels only that entry, both within an ingest and in the sample of earlier ones.

**Cost.** The sample has one entry for each connection and reporter. The retraction of exactly that entry removes the connection from the sample, although others may be live, so it then is one of the [unsampled ones](traffic-repeated-across-ingests.md).
If the sampled entry was itself retracted within its ingest, or replaced, the retraction of the others leaves it, and the other reporter needs `--store-type` (found by the ingest tester; an expected failure in `tests/test_open_spool.py`).
That refusal is less harmful than the doubled traffic, so the fix stays.

**Test.** `test_a_retracted_entry_does_not_hide_the_second_reporter` in `tests/test_ingest_repeated_traffic.py`.
