# The status page omitted a worker's last failed disk

**Found by** a tester of the status page (a model). A worker whose two disks had failed showed one.

**Cause.** A worker without a disk sends no heartbeat, and the page ignored its `disk_error`.

**Fix.** It shows that error.

**Cost.** None.

**Test.** `test_both_failed_disks_of_a_worker_are_named`.
