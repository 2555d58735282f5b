# Work that could not fit was accepted (JB4=SC9=RV11, JB5=SC10, JB6, K14, K43's stored output)

Found by the jobs, scheduling and review testers (models); K14 and K43 were recorded limits. Ranked sorts in key windows, sorts
of several datasets, percentiles, grouped jobs and exports to the workers' disks ended with `No space left on device`.

- Cause: only sorts had a disk budget, and each batch, priority and dataset had its own, with all the free space.
- Fix, refusal: `plan_batch` carries one figure for the free space through all families, refuses a job whose shuffle (and a sort's
  output) exceeds it, and subtracts each accepted sort's output. The output that running batches have yet to write is subtracted first. An export
  counts if the client's `export_file_system_id` is a worker's. The ID includes the boot ID, since cloned machines share `f_fsid`.
  A streamed sort with ranks reserves its whole shuffle and its parts.
- Fix, waiting: a plan starts only when it gets a `ScratchReservation`, which the plans of all batches share.
- Cost: plans whose shuffles together exceed 45% of the free space run one after another. Estimates are
  worst cases, so a grouped job with few distinct keys in a wide range, or an export that compresses well, can be refused although
  it would fit.
- Still open: the size of a filtered job, and of a grouped job's output, is unknown up front. A filtered sort is checked after its sample, against its own plan's
  budget only. Other filtered jobs are not refused.
- Considered, not implemented: a check of grouped jobs after their sample. The sample has one row of every 64, so distinct keys and runs of 64
  equal keys look the same, although their shuffles differ 64-fold. It would refuse
  `test_filtered_totals_with_fewer_groups_than_their_sample_suggests_are_accepted`, as the [same check for sorts](accepted-stored-sorts-fill-disks.md) did with a sort.
  Only a further scan that counts the combined rows could tell them apart, and an output's size is known only after the shuffle.
- Not a bug: a failed batch pins dropped data for 24 hours, or until `batch delete`. `batch rerun` needs that snapshot, and
  [the manual](../../docs/reference/batches.md#retention) says that the removed records take disk space until then.
- Tests: tests/test_disk_budget.py. `test_a_job_of_unknown_size_is_refused_if_it_cannot_fit` is an expected failure.
