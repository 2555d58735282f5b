# One unreadable segment stopped its worker's storage tasks

ST10, found by the storage tester (a model).

**Symptom.** After a job met EIO, the file stayed, its verification failed 20 times a second, and later ingests got no
third copy.

**Cause.** The verification threw. The dispatcher queued it again ahead of all other tasks, and cancelled the worker's
copies at each failure.

**Fix.** An unreadable file is now a result of the verification; see `scrubber-ignores-unreadable-member.md`. A
verification that still fails is repeated once a second while its copy is partial, and does not count against the
worker.

**Also checked.** Failed copies, rewrites and assemblies already move to other workers.

**Cost.** None.

**Tests.** In `tests/test_disk_faults.py`: `test_a_segment_that_a_job_cannot_read_is_replaced`.
