# One read-only disk made the decommission of another worker wait without end (OR8)

**Found by** the operations tester (a model).

**Symptom.** After a worker was added, `cluster decommission` stayed at 7 to 12 remaining segments.

**Cause.** Surplus copies on the read-only disk could not be deleted. While a deletion is pending, the copy does not count and its worker cannot receive another.

**Fix.** The disk hides a copy that it cannot remove, and reports it as absent, so another disk can take the group. When the disk is writable again, or the worker
restarts, the copy is reported as present and the leader decides again. Deferring the deletion itself was rejected on paper: by then the copy can be the last.

**Cost.** One ID in memory per hidden copy.

**Test.** `read_only_disks: a_read_only_disk_blocks_no_decommission` failed without the fix.
