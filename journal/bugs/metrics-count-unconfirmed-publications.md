# The metrics counted an unconfirmed publication as a success

**Found by** the clients tester (a model), by reading. A client that died after the commit advanced `batch_last_success_timestamp_seconds`,
while the directory still held the previous export.

**Cause.** A batch's summary counts only the jobs' states.

**Fix.** `PublicationCache` loads a named batch that holds a snapshot once, and reads its late confirmations at each scrape until none is
missing. The stored summary is unchanged.

**Cost.** During an outage of etcd, a scrape can take 2 s longer. It then uses the last known count, or 0 for a batch that it never read.

**Test.** `test_metrics_count_a_publication_as_a_success_once_it_is_confirmed` in `tests/test_rerun_publication.py` failed without the fix.
