# Roles have no quota (N44)

**Found by** a review of the recorded limits (a model), which inferred two consequences.

**A `read` token restarts a capped leader.** Not any more. The causes were those of [any token](concurrent-batch-reads-exhaust-leader.md). Under the smallest caps, its concurrent requests at and past each documented limit restart no server.

**A `read` token takes the cluster with `priority`.** Its batch of priority 1000 locks nothing: ingests and batches of the default priority end while it is open, and an administrator sees its owner and cancels it.
Its tasks do run first while it has any, and "waiting behind work that advances is no stall" (`docs/faults.md`). So it can delay others until it is cancelled.

**Not changed.** That delay, and the disk space of stored output, remain the stated limit of `docs/security.md`. No role promises a share. A cap at the default priority would refuse the documented `--priority 1` of an urgent query,
and any higher cap would still precede the nightly batch.

**Tests.** `role_limits: a_read_tokens_concurrent_requests_at_the_limits_restart_no_server` and `a_read_tokens_batch_of_the_highest_priority_excludes_no_other_work`.
