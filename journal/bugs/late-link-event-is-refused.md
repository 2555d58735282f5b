# A late link event could not be stored alone (K2)

**Found by** a review of the journal, and confirmed by the storage tester (both models).

**Symptom.** A late "down" event exited with status 2, and `components` kept the link.

**Cause.** `append_ingest` compared with the dataset's watermark. Every other check used `get_ingest_watermark`, which
is 0 for a link log.

**Fix.** It uses that function too.

**Cost.** None.

**Test.** `test_a_link_log_stores_an_ingest_of_only_late_events` in `tests/test_retention_answers.py`.
