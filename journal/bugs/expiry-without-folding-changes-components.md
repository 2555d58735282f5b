# Expiry without folding changed components silently (K3, NO6)

**Found by** a review of the journal, and the storage and operations testers (all models).

**Symptom.** After an expiry, `components` gave 2 instead of 1 with exit status 0, if the device columns had other names
than `src_device` and `dst_device`, or if release 0.1.0 had made the expiry.

**Cause.** Only link logs are folded, but `components` accepts any two columns, and nothing recorded that events had
been removed.

**Fix.** The catalog records the watermark below which records were discarded unfolded, by an expiry or by a later
ingest. `components` then fails unless its filter starts at the watermark or it sets `allow_expired`. The migrations
derive that watermark for older catalogs.

**Rejected.** Folding every dataset would keep almost all expired flows. Inferring the fold from the schema misses the
logs that 0.1.0 expired.

**Cost.** Two fields per dataset in commit records of version 4. An old checkpoint does not say whether an expiry
removed anything, nor, once its earlier watermarks are purged, whether 0.1.0 expired a log that it created. The job
fails in those cases too.

**Tests.** `test_components_fails_after_events_expired_without_folding` in `tests/test_retention_answers.py`;
`test_components_fails_only_on_the_log_that_was_expired_without_folding` in `tests/test_upgrade_retention.py`.
