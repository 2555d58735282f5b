# A `read` token takes the night's run ID (LM1)

- **Found by** the limits tester (a model).
- **Symptom.** A `read` token submitted tonight's run ID first, as a rerun of last night. The administrator's `run` reattached to it, exported
  the old snapshot with exit status 0, and left the export to that token.
- **Cause.** `BatchService::submit_batch` compared the manifest and the output mode, but not the owner, and took a rerun for a plain submission.
- **Fix.** Either difference is a `conflict`. The same mistake was in `/metrics`, where any token's `nightly-1` joined the series `nightly`. A role
  token's series now have the label `owner`, and the limit of 100 series applies to each owner.
- **Also checked.** Repairs, deletions and cancellations already compare the owner. An administrator's `batch rerun --output` still owns the new batch
  and its export: keeping the original owner would give a `read` token whatever directory the administrator names.
- **Cost.** A token can still occupy a run ID, which the administrator must then delete. `BatchSummary::owner` is new in feature version 7.
  A summary that was stored at version 6 joins the series of the batch that followed it, since reading every submission would delay each failover.
- **Tests.** `test_role_ownership.py`: `test_a_run_does_not_reattach_*` and `test_each_token_has_its_own_metrics_series`.
