# A bound on `end_time` or a second timestamp missed expired records (N21)

**Found by** a review of the recorded limits, and reproduced by the storage tester (a model).

**Symptom.** After an expiry, `end_time >= WATERMARK` counted 100 of 150 records, with status 0. So did a bound on a second `timestamp` column.

**Cause.** The expiry check compared bounds with the watermark alone. An expired record's other times can be above it.

**Fix.** `Dataset::expired_times` has an upper bound on each such time of the expired records, per sequence. An expiry derives it from the
summary partitions that reach below the watermark: their last expired time plus their longest duration, or plus the column's largest lag,
which the client now measures. An ingest adds the exact maxima of the rows that it skips. A job fails if a filter's bound, or the `from` of
`sum_per`, is at or below that value. In a folded link log only `end_time` is affected.

| Rejected | Why |
| --- | --- |
| The longest duration of the column's type | 49.7 days for `u32`, which refuses `end_time >= 'today-1d'` with 30 days of retention. |
| The partition's maximum of the column | After one ingest of a month, it is today. |
| Exact maxima of the removed rows | An expiry removes most segments without reading them. A second timestamp [needed them after all](lag-of-earlier-ingests-is-estimated.md). |

**Cost.** Three fields of feature version 7, and one pass over each further timestamp column at ingest. The bound is conservative: a long flow
that is retained, undone or deleted counts if it shares a partition with expired records.

**Not covered.** Version 6 stores neither lags nor maxima. For what expired or was skipped under it, the bound is an estimate from the
partitions that remain, so a flow that was longer than all of theirs can still be missed.

**No fix exists for that.** Take two clusters of 0.4.0 that expire below W, and then ingest two flows: one at W of 1 s, and one at W - 1 ms, which is skipped. That flow lasts 1 s in the first cluster and
two days in the second. Both store the same rows, counts and summary, since the client drops the skipped row before it builds any of them. Only a hash of the input file differs.
The same holds for an expired ingest once its summary partition is purged. `end_time >= W + 1 day` has the answer 0 in the first cluster, which 0.4.0 gives and its documentation promises, and must fail in the second.
To fail in both, the bound would be the largest value of the type: 49.7 days after W for `end_time`, and every time for a second timestamp, for as long as the dataset exists.

**Test.** `test_expiry_secondary_times.py`, in which `a_bound_that_a_record_skipped_before_finalize_reaches_fails` is expected to fail.
