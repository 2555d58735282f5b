# A supervisor thread that could not start ended the leader

XJ8, found by the scheduling check tester (a model). Under a cap of 64 MiB, after one large batch and some refusals, a
batch of 600 jobs was admitted and the leader exited with "Resource temporarily unavailable".

**Cause.** The batch's supervisor thread was created in a `noexcept` function, after the batch was stored. From reading:
a stack needs a new mapping, and free heap that malloc retains still counts toward `RLIMIT_DATA`.

**Fix.** The thread starts before the batch is planned and stored, and waits for it. If it cannot start, the batch is
refused; a resumed batch is aborted, like any that the leader has no room for. A plan's thread was already handled.

**Cost.** A leader with a fragmented heap can refuse a batch that a fresh one would run.

**Test.** `test_a_batch_whose_supervisor_cannot_start_is_refused` in `tests/test_batch_admission.py`.
