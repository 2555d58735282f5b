# A decommission loses the last copies if their failed disk returns during the worker's inventory

**Found by** the tester of the last fixes (a model).

**Symptom.** A worker's failed disk has the last copies, and its decommission waits. The coordinator restarts, `getdents64` is delayed by 2.5 s, and the disk
returns during the resulting inventory. The command exits with status 0, and no other worker has a copy. 0.4.0 does not wait at all.

**Cause, by reading.** One request has the healthy disk, the old `disk_set_version` and an inventory without that disk, which clears `had_failed_disk`. That flag should
also be set when the version changes.

**Open.** No fix was tried, and no test is written yet.
