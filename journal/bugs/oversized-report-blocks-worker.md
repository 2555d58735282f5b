# A report above the leader's request limit blocked its worker (RV5)

**Found by** the code review (a model).

**Symptom.** With coordinators of 64 MiB, a report of 10 MB hung its job and all later ones.

**Cause.** The worker retried the refused request forever.

**Fix.** The leader refuses the batch before it is stored, since it reserves over 14 times a result's estimated text,
and names a cap. Reports are sent in requests of 1 MiB, or alone. A session's first poll has at most 2 MiB of them, and
the others follow. A report that is still refused fails only its job.

**Cost.** None measured.

**Test.** `tests/test_memory_limits.py`: `test_a_report_above_the_request_limit_is_refused_with_a_cap_that_suffices`,
and `test_a_refused_report_fails_only_its_job`, which injects the refusal because no known job still causes it.
