# One stalled disk failed expiry and blocked third copies

ST11, found by the storage tester (a model).

**Symptom.** fsync did not return on one of six workers. `expire` failed after 60 s without a reason, and new segments
kept two copies.

**Cause.** A storage task ended only with its result or with its worker's heartbeats.

**Fix.** Workers report a progress counter. If a worker with queued or running tasks neither advances nor asks for a
task for 10 s, its tasks fail and move, and it gets none until it asks again. Failures extend the timeout to at most 30
s, for disks that are only slow. After 30 s, `DiskMonitor` takes the worker down.

**Also checked.** The timeout covers all four kinds of task, and tasks that never start. Uploads and copies to peers
already had timeouts.

**Cost.** A single disk operation of over 10 s makes its task run twice.

**Tests.** In `tests/test_disk_faults.py`: `test_storage_tasks_leave_a_stalled_disk`. `test_disk_faults` in
`tests/test_faults.py` stalls a disk under load.
