# A damaged shuffle file was repeated on the worker that damaged it (SC8)

**Found by** the scheduling tester (a model).

**Symptom.** One worker of four damaged every write. A job aborted after 106 retries, although each group had two other replicas.

**Cause.** The output was abandoned without any penalty for its worker, so the same placement chose it again.

**Fix.** The worker is quarantined for 20 s. Since a scan can take longer, the stage also counts each worker's damaged outputs, and its scans
and round tasks go to the workers with the fewest. By reading, an I/O error in the middle of a stream was classified as an unreachable
source, which kept the output. Both places now use `is_source_lost`.

**Cost.** One damaged file takes a worker out of that stage, and out of others for 20 s.

**Test.** `test_another_replica_repeats_the_outputs_of_a_worker_that_damages_every_write`.
