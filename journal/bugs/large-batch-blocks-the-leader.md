# 10,000 grouped jobs blocked the leader

JB7, found by the jobs tester (a model). With default settings, `batch list` and a small job got no answer beside 10,000
`totals` jobs.

**Cause.** 10,000 plan threads waited on one signal and one mutex, and every change woke them all.

**Fix and cost.** The bounded queue of
[thread-per-plan-ends-every-coordinator.md](thread-per-plan-ends-every-coordinator.md). The scheduler holds only the
running plans.

**Test.** `test_many_plans_run_on_few_threads_and_survive_a_restart` in `tests/test_leader_limits.py`.
