# An aborted distributed export stays published

K11. Found by the independent check (a model).

**Symptom.** A machine that was down during the clean-up kept the manifest and parts of an aborted job.

**Cause.** Machines published before the outcome was decided.

**Fix.** The commit in aborted-job-loses-both-exports.md: no machine publishes a job that can still abort.
`an_aborted_distributed_export_leaves_no_manifest` cancelled after a machine had published, which now succeeds, so it cancels
at the last step before the commit. The client tester's script requires the same abort and is outdated.

**Cost.** None beyond that commit.

**Test.** `test_export_commit.py`: `a_client_is_killed_at_each_step` and `an_exporter_is_killed_at_each_step`, with local
directories.
