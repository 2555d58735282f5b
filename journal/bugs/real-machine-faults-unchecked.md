# Faults that were never checked on real machines

K38, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

**Open.** No second machine was available for this release, so every fault test ran on one host.

On one host, tests now cover full and damaged disks (`test_disk_faults.py`), a wrong wall clock (`test_retention_clock.py`) and
decommissioning (`test_faults.py`). Real power loss, systemd and Spark were not checked under faults.
