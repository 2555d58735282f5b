# A stalled disk delayed each batch by 20 s

**Found by** the recovery tester (a model), in the first version of the [batch archives](etcd-lacks-latest-results.md).

**Symptom.** With one stalled disk of two workers, or two of three, a small batch took 20 s.

**Cause.** Its end waited 10 s for the archive's second copy, and 10 s more for the commit record on the same disk.

**Fix.** A recorder has 3 s for each chunk. After a timeout, no batch waits for its copy or its commit record, until one of its writes has succeeded.

**Cost.** The first batch still waits 3 s. A batch that ends during a longer stall is recoverable only once the background pass has copied it.

**Test.** `test_batch_recovery.py`: `a_batch_waits_briefly_for_a_stalled_recorder`, which failed without the fix.
