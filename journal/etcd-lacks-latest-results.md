# An etcd that lacks only the latest results is served, and a recovery discards all results (N7, N8)

**Found by** a review of the known issues (a model).

**Symptom.** An only etcd member returns from a disk snapshot. If no dataset has changed since, it is served without the latest batches. If one has, or if
etcd is lost, `cluster recover` discards every batch, result and stored output.

**Cause.** Batches are stored only in etcd. The workers witness its log only with a commit record of the catalog.

**Options, on paper.** Neither was built, and neither bug is proved to be unfixable.

| Option | Consequence |
| --- | --- |
| End each batch with a catalog change, and wait for its commit record | The rollback is detected. But the only way on is `cluster recover`, so the loss of the latest results becomes that of all. |
| Keep the batches of a rolled-back etcd in a recovery | A [deleted batch returns](recover-revives-deleted-batch.md) and is replayed, unless its deletion has a commit record. |
| Store each batch's outcome as a replicated file that the catalog names | It fixes both. It needs a new format, and a job would need two failure domains to end, whereas one machine suffices today. |

So the first is useful only together with the third, or with the second and recorded deletions.

**Tests.** `open_recovery: an_etcd_without_the_latest_results_is_not_served` and `a_recovery_keeps_the_results` are expected failures.

**Open.**
