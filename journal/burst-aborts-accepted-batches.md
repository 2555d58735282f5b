# A burst aborts accepted batches (WK4, open)

**Found by** tester of the documented limits (a model). A burst from 32 clients can make a 32 MiB leader abort batches that it has
accepted.

**Cause.** From reading: Admission omits the threads and connections of concurrent requests.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
