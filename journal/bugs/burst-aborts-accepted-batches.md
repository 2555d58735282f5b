# A burst aborts accepted batches (WK4)

**Found by** tester of the documented limits (a model). A burst from 32 clients can make a 32 MiB leader abort batches that it has
accepted.

**Cause.** Admission omitted the stacks of supervisors and HTTP handlers. glibc also kept the stacks of ended threads, and request bodies
could take half of the memory beside the batches. The same made the leader restart with 30 clients (WE4).

**Fix.** A batch is charged for its supervisor. The handlers' threads and the request bodies each get an eighth of the usable memory. A
capped coordinator disables the stack cache. Beside running batches, admission requires 2 MiB that is not mapped, since freed heap cannot
hold a stack. A plan whose thread cannot start waits for up to the stall timeout.

**Failed attempts.** Without the check of the mapped memory, a burst of small batches after one of large batches still caused a restart.

**Cost.** A 32 MiB leader has 12 handlers and runs about 19 batches at once, down from 30. Of 800 batches of ten jobs from 32 clients, it refused
about 600, up from 372. With one job each it ran all 800, where 0.3.0 aborted 3 and restarted 4 times.

**Test.** `test_a_burst_aborts_no_batch_and_restarts_no_leader` and `test_a_plan_waits_for_its_thread` in `tests/test_small_leader.py`.
