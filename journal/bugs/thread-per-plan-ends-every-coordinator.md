# A thread per plan ended every capped coordinator

SC1=JB1=RV3, found by the scheduling, jobs and review testers (models). 400 `totals` jobs under a cap of 64 MiB ended
each coordinator in turn, and again at every restart, so the batch could not be cancelled.

**Cause.** Each grouped job is a plan, and all plans got their threads at once, after the batch was stored. The stacks
exceeded the cap in a `noexcept` function.

**Fix.** `PlanQueue` runs at most 128 plans of a batch, within a memory budget that all batches share, and a plan that
cannot start aborts its own jobs. `batch_memory.h` estimates a batch before it is stored, and refuses it with the cap
that it needs. A leader that cannot hold a stored batch ends it by rewriting only its summary; the reports are derived
when it is read. Export commits are kept, so those jobs still succeed.

**Cost.** More than 128 grouped jobs share scans in waves. The estimates are conservative, so a capped leader refuses
some batches that would have fitted. The summary of an abandoned batch counts a committed export as aborted.

**Not covered.** The estimates ignore the catalog and the workers' reports. A batch that exhausts the cap despite them
still ends the leader, until the cap is raised.

**Tests.** In `tests/test_leader_limits.py`: `test_many_plans_run_on_few_threads_and_survive_a_restart`,
`test_a_stored_batch_that_exceeds_the_cap_is_aborted`, `test_a_plan_that_cannot_start_aborts_only_its_job` and
`test_a_refused_batch_runs_under_the_cap_that_the_refusal_names[many_jobs]`.
