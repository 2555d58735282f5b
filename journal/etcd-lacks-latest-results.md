# An etcd that lacks only the latest results is served, and a recovery discards all results (N7, N8)

**Found by** a review of the known issues (a model).

**Symptom.** An only etcd member returns from a disk snapshot. If no dataset has changed since, it is served without the latest batches. If one has, or if
etcd is lost, `cluster recover` discards every batch, result and stored output.

**Cause.** Batches are stored only in etcd. The workers witness its log only with a commit record of the catalog.

**Fix.** An ended batch has an *archive*: its etcd entries in one file on each recorder. The catalog lists 16 bytes for it, the hashes of the batch's ID and of
the file. The batch's end and `batch delete` wait for that commit record, so the workers contradict an etcd without it. A recovery keeps the catalog's outputs, deletes
the batches that differ from their archives, and writes the missing ones back. Until then, no output changes and no snapshot is released: a batch that runs in the old
etcd has the output ID of its own later result. etcd remains the source, from which a background pass fills new recorders, and archives the batches of earlier releases.

| Rejected on paper | Reason |
| --- | --- |
| Only a commit record for each batch | The rollback is detected, but the recovery then loses all results. |
| Only keep the batches of a rolled-back etcd | A [deleted batch returns](recover-revives-deleted-batch.md), and a lost etcd has none. |
| The results in the catalog | Up to 768 MiB in each coordinator's memory and in each checkpoint |
| Each archive as a segment | 40,000 groups in the leader's memory, and a batch on one machine would block `cluster wait` and decommissions. |

**Cost.** A batch's end takes two reads of etcd, one more write, and three more fsyncs on the recorders. On a loaded host with five workers, the median of 61 tiny `totals` commands rose from 31-36 ms to 53-54 ms.
The leader has one more thread.
Feature version 7 gains a change, a last field of the checkpoint and four RPC methods. Checkpoints of version 7 without that field are still read.
An only etcd member that returns from a snapshot now needs `cluster recover` after any batch.

**Tests.** `test_batch_recovery.py`. Its first four tests failed without the fix. Each recovery of the fault harness must keep the finished batches.

**Bugs of the fix.** [An outage during the restoration](outage-during-restoration-loses-batches.md), [a batch above the cap](large-archive-restarts-leader.md),
[a stalled recorder](stalled-recorder-delays-batches.md) and [full disks](full-disks-store-no-archive.md).

**Not covered.** A running batch, including its finished jobs. Batches before `cluster finalize`, since 0.4.0 cannot read the entry. A batch that ends
while one failure domain is up or the disks are full, until the background pass has copied it. Archives are not scrubbed; a recovery takes the first of five that is intact.
