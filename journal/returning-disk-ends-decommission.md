# A decommission removed a worker whose disk had just returned

**Found by** a run of the new tests under load, once in about 20 runs.

**Symptom.** A worker's failed disk had the last copies, and its decommission waited. When the disk returned, the worker was removed without them.

**Cause.** A worker reports a disk's return before its files. In between, the leader saw neither a failed disk nor a copy.

**Fix.** A disk counts as failed until the worker has completed another inventory.

**Cost.** The decommission waits for that inventory.

**Test.** `absent_disks: a_worker_whose_failed_disk_has_the_last_copies_is_not_removed`, which now delays the inventory.

**Superseded.** The disk could still [return during an inventory](disk-returns-during-inventory.md), whose fix replaces this one.
