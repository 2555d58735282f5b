# One directory's error aborts the other exports

CL14. Found by the client tester (a model).

**Symptom.** One job's directory was unreadable. The client exited, and the batch's other job aborted.

**Cause.** The previous manifest was read outside any handler.

**Fix.** All work for a job that has ended is inside one handler, including the check of a job that succeeded earlier. A lock
conflict still ends the client, since the holder may be another client of this batch.

**Cost.** None.

**Test.** `test_export_directory.py`: `an_unreadable_directory_fails_only_its_job`.
