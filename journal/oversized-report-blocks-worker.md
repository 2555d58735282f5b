# A report above the leader's request limit blocked its worker (RV5)

**Found by** the code review (a model).

**Symptom.** With coordinators of 64 MiB, a report of 10 MB hung its job and all later ones.

**Cause.** The worker retried the refused request forever.

**Fix.** Reports are sent in requests of 1 MiB, or alone. A session's first poll has at most 2 MiB of them, and the
others follow. A report that is refused alone fails its job with the cap that it needs. The planner cannot refuse it,
since the stored cluster profile lacks the coordinators' cap.

**Cost.** None measured.

**Test.** `tests/test_memory_limits.py`: `test_a_report_above_the_request_limit_fails_only_its_job`.
