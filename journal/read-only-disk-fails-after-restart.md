# A read-only disk was `failed` after its worker restarted (OR9)

**Found by** the operations tester (a model).

**Symptom.** Its copies no longer counted, so a job aborted if their other replicas were down.

**Cause.** Opening a disk deleted `incoming/` and opened `commit_records` for writing.

**Fix.** Those steps, and the fsyncs before a listing, may fail if the directory refuses writes. The commit records are opened for reading, and again for writing
before the next append.

**Not tested.** A file system that an I/O error has made read-only, whose fsyncs fail too. The tests use read-only bind mounts.

**Cost.** None.

**Tests.** `read_only_disks: a_read_only_disk_is_readable_after_a_restart` and `a_disk_that_was_opened_read_only_takes_commit_records_again` failed without the fix.
