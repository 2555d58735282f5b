# Late disks cost the file registry (OR10)

**Found by** the operations tester (a model). Each worker started 5 s before one of its disks was mounted. `--skip-stored` then stored files twice.

**Cause.** The leader discarded an index shard without a copy once every worker was up, even if the copies were on failed disks.

**Fix.** It discards none while a worker has a failed disk, nor one with a partial holder, whose read error may be transient. The loss must also
last through 50 checks, at least 10 s: a worker can miss a file before it detects the disk's failure, and reports a disk's return before its files.

**Other places.** A decommission took the copies of a failed disk for absent, and removed a worker with the last ones; it now waits. The quarantine is
kept while any group is unavailable, and a repeated ingest replaces its lost records in one commit, so both were safe.

**Cost.** A shard that is really lost blocks its ingests until every failed disk is replaced or off the list, and 10 s more.

**Tests.** `test_absent_disks.py`: `the_file_registry_returns_with_its_disks`, `a_worker_whose_failed_disk_has_the_last_copies_is_not_removed`.
`lost_shards_are_discarded_once_their_disks_are_replaced` checks that a real loss still ends.
