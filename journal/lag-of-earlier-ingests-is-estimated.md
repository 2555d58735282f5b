# A bound on a second timestamp misses records that expire after the upgrade

**Found by** the expiry tester (a model).

**How it showed.** A month of flows is ingested before `cluster finalize`, and expires after it. `export_time >= WATERMARK + 1h` counted 719 of 720
records, with status 0. This lasted for a whole retention period after the upgrade.

**Cause.** Summaries of feature version 6 have no `max_lags`. `compute_expired_times` then estimated the lag from the bounds of the two columns.

**Rejected.** The column's maximum for such a summary. After one ingest of a month, it refuses every bound in that month.

**Fix.** In a dataset with a second timestamp column, the expiry has a worker read the times of each group's expiring rows (`MeasureTimesTask`), and commits their exact maxima
(`SetExpiredTimes`). An expiry must also remove groups that no worker can read. So after 10 s without progress it takes the summaries' bound, which is now the
column's maximum where `max_lags` is missing. An ingest with lags starts a new summary partition after one without them.

**Cost.** A storage task and a catalog change of feature version 7. Such an expiry reads two to four columns of the rows that it removes, where it used to drop whole groups unread.
A dataset with one timestamp column, such as the `flow` schema, is not read.

**Tests.** `test_expiry_secondary_times.py`: `an_expiry_records_the_exact_times_of_its_records`, `an_expiry_measures_an_added_column_and_a_concurrent_ingest`,
`an_expiry_of_unreadable_records_takes_an_upper_bound`.
