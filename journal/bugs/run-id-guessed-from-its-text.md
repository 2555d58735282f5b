# A named batch was taken for a one-off query (NO7, PG2)

**Found by** the operations and status page testers (models).

**Symptom.** After an upgrade from 0.1.0, queries evicted a named batch with 30 days of retention. The status page
skipped a run ID that ended in 16 digits, and retention and the metrics ignored a hexadecimal one.

**Cause.** Three places guessed from the ID's text, and the migration marked every batch without output as evictable.

**Fix.** The client already sent a generated ID as `request_id` too. The batch's summary stores whether the two are
equal, and retention, the metrics and the page read that. An older summary stays evictable only with an ID of exactly 16
hexadecimal digits and the default retention, which also corrects flags that 0.2.0 stored.

**Cost.** Batch records have version 4. An HTTP client must send its ID as `request_id` to mark a one-off query.

**Tests.** `test_a_hexadecimal_run_id_names_its_batch` in `tests/test_retention_answers.py`;
`test_a_named_batch_is_not_taken_for_a_query` in `tests/test_upgrade_retention.py`;
`test_the_page_opens_the_newest_batch_with_any_run_id` in `tests/test_status_page.py`; `BatchMigrationTest`. None fills
the quota of 256 MiB.
