# A job succeeded after its deadline

NC2, found by the core tester (a model). While etcd was paused, a job with `deadline_seconds: 2` ran 4 s late and
succeeded.

**Cause.** Only the supervisor compared the deadline, and it was waiting to store another job's outcome.

**Fix.** `PlanRun::verify_completion` checks the deadline under the lock that decides the outcome. A job with parts is
published only after the supervisor's own check. It costs nothing.

**Test.** `test_a_deadline_holds_while_another_outcome_is_being_stored` in `tests/test_job_outcomes.py`.
