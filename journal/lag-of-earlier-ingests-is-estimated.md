# A bound on a second timestamp misses records that expire after the upgrade

**Found by** the expiry tester (a model).

**How it shows.** A month of flows is ingested before `cluster finalize`, and expires after it. `export_time >= WATERMARK + 1h` counts 719 of 720
records, with status 0. This lasts for a whole retention period after the upgrade. The docs exempt only records that expired before finalize.

**Cause.** Summaries of feature version 6 have no `max_lags`. `compute_expired_times` then estimates the lag from the bounds of the two columns.

**Smallest fix.** Use the column's maximum for a partition with an ingest that lacks `max_lags`. That refuses more jobs if one ingest spans many days.

**Not done.** That fix was rejected on reading the code, and not built. After one ingest of a month, it refuses every bound in that month, which 0.4.0
answers correctly and `test_a_cluster_that_is_not_finalized_expires_and_checks_bounds` requires. An exact bound needs a scan of the expiring rows.

**Test.** `test_a_bound_that_a_record_expired_after_finalize_reaches_fails` in `tests/test_open_expiry_finds.py`.

**Open.**
