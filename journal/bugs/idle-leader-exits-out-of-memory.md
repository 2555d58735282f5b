# A leader without batches exited when it ran out of memory (VL3)

**Found by** tester of the memory fixes (a model). Seven clients that repeated `plan` ended a leader with a cap of 32 or 64 MiB,
and it stayed down.

**Cause.** It restarted only if it could name a running batch.

**Fix.** It also restarts without one, unless that failure recurs within a second of the restart.

**Not fixed.** Request bodies and admitted plans are bounded separately, so together they can still exhaust such a cap.

**Cost.** None.

**Test.** `test_a_leader_without_batches_restarts_when_it_runs_out_of_memory` in `tests/test_batch_admission.py`.
