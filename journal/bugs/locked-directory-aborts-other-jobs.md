# One locked output directory aborted a batch's other jobs (YL7)

**Found by** the clients tester (a model). `run --output` exited at once, and its other jobs aborted after ten stall timeouts.

**Cause.** The lock's holder may be another client of the same batch, whose job must not fail, so the client exited instead.

**Fix.** The client exports the other jobs, then exits with the conflict. Other jobs can wait for the locked one, through a shared shuffle
or the plan queue. So after 30 s the client fails that job, unless a directory has its staged parts, in which case it requests the lock
again. A client that has locked nothing, and finds the job's staged parts, still exits at once.

**Cost.** A conflict is reported only after the other exports.

**Test.** `test_other_jobs_are_exported_while_one_directory_is_locked` in `tests/test_export_conflicts.py` failed without the fix.
