# One rule for what a job may ask after an expiry (S1, S2)

**Symptoms.** Totals by day on a folded link log reported three days' bytes on the last expired day. On other datasets, `time < D` and
`(window) or port = 9` succeeded with too few records.

**Cause.** Four checks each covered one case: a lower bound of the whole filter, any literal in a link log's filter, `components`, and
`sum_per`. None looked at the columns that a job uses.

**Fix.** `check_expiry` replaces them; [the filter page](../../docs/reference/filters.md#expired-times) has the rule. The filter analysis yields the first
and last time of each range that a filter can select. Each family's own parser yields the columns, so a default or a new field cannot be missed.

| Option | Outcome |
| --- | --- |
| Fail on any literal below the watermark | Misses `time < WATERMARK`, which gives 0 records. Refuses a job's `time >= WATERMARK` under a batch's wider window, which is the remedy. |
| Fail whenever a filter with a time bound can select an expired time | Refuses `time < TODAY` for ever after the first expiry, although it asks for no more than a job without a filter. |
| Give jobs that use a link log's time an implicit lower bound | An export would silently omit live links. |
| Refuse a sort that outputs folded times | Built first, since a reader of the export can still sum it by day. But a plain sort is the way to export what is retained, and 0.3.1 documented it. Only its ranks and partitions by time fail. |
| Do not fold a dataset with further columns | A schema cannot tell `bytes` from `vlan`. A wrong guess would delete live links, whereas folding keeps too much and now misleads no job. |

**Not covered.** A bound on a second `timestamp` column, whose relation to the time column is unknown.

**Test.** `test_expiry_rule.py` runs 1,200 seeded jobs. A model that evaluates the filters by brute force says which must fail, and each of those
is repeated with both remedies.
