# The data of a dead disk under a running worker was never copied

ST4, found by the storage tester (a model).

**Symptom.** A worker's file system was unmounted. The worker stayed `up`, with 0 under-replicated segments. A new
leader showed it as `recovering`, and copied nothing either.

**Cause.** Only missing heartbeats started a repair. A worker that never completed an inventory was presumed to hold its
groups without a time limit.

**Fix.** Every 2 s, `DiskMonitor` checks that the store's directories are those of the start, and fsyncs and reads
`identity` past the page cache. While that fails, or has not returned for 30 s, the worker reports the error instead of
heartbeats, so every rule for a down worker applies. When the disk returns, the worker rescans its files. The repair
timers also run for a worker that sends heartbeats but completes no inventory, and its restarts do not reset them.

**Also checked.** A disk that only refuses writes stays up on purpose, since its copies can be read.

**Cost.** One fsync of a clean file and one read per worker every 2 s. A worker whose inventory takes over 10 s can
cause copies that are trimmed later.

**Tests.** In `tests/test_disk_faults.py`: `test_the_data_of_an_unmounted_disk_is_copied`,
`test_a_worker_is_down_until_its_disk_returns`, `test_the_data_of_a_worker_that_cannot_list_its_files_is_copied`.
`test_disk_faults` in `tests/test_faults.py` hides and loses disks under load.
