# A failed `cluster up` made a backup restore to an empty cluster

NO10, found by an operations tester (a model).

**Symptom.** After a usage error or a signal during a backup's first start, restoring it moved every data directory to
`foreign-*/`.

**Cause.** The data directories got their new ID before `cluster.json` did, and options were checked in between.

**Fix.** Options are checked first. `cluster.json` then records the new ID and `source_cluster_id` before any data
directory changes, and the next `cluster up` finishes the remaining steps, at any path. A directory that 0.2.0 left with
a new ID in every data directory is repaired; one in which only some have it is not.

**Cost.** Two more durable writes of the layout at a copy's first start.

**Tests.** `test_a_backup_restores_after_a_failed_start`, `test_a_copy_that_a_release_left_half_separated_opens`.
