# An interrupted single-job command left its job running

**Found by** a tester (a model). After Ctrl-C, the job kept its share of the cluster.

**Cause.** SIGINT had its default action.

**Fix.** Without `--run-id` or `--no-wait`, a thread cancels the batch and then raises the signal again. `run` and named batches
still outlive their client, since a repeat reattaches to them.

**Cost.** The command ends up to 5 s later, or at a second Ctrl-C. If no leader answers by then, the job keeps running.

**Test.** `test_an_interrupted_single_job_command_cancels_a_job_without_a_run_id`,
`test_an_interrupted_command_ends_without_a_leader`.
