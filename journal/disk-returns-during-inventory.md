# A decommission lost the last copies if their failed disk returned during the worker's inventory

**Found by** the tester of the last fixes (a model).

**Symptom.** A worker's failed disk has the last copies, and its decommission waits. The coordinator restarts, `getdents64` is delayed by 2.5 s, and the disk
returns during the resulting inventory. The command exited with status 0, and no other worker had a copy. 0.4.0 does not wait at all.

**Cause.** The leader took an inventory without a copy, together with a report without a failed disk, as proof that the worker lacks that copy. One request
had the healthy disk and an inventory without it. The same gap exists for a directory that vanishes between two probes, and for quarantined files.

**Failed attempts.** Two flags tried to say when such an inventory is [complete](returning-disk-ends-decommission.md). Each left an interleaving.

**Fix.** Absence is no evidence. No worker is drained or removed while any segment has no copy that is up on another. The flag is deleted. The same rule
already guards the quarantine.

**Cost.** Segments that are lost for good delay the decommission of every worker until the operator [confirms the loss](lost-segment-blocks-decommission.md).

**Tests.** `absent_disks: a_disk_that_returns_during_an_inventory_keeps_its_worker` and `a_decommission_waits_until_segments_without_a_copy_are_removed`. Both failed without the fix.
