# One missing disk made `cluster up` stop every process (PO3)

**Found by** operations tester (a model). A worker's data directory linked to a lost disk. `cluster up` stopped all that it had
started, so the worker could not be decommissioned.

**Cause.** The exit of any started process undid the whole start.

**Fix.** `cluster up` still fails and names the process, but the others stay. Only a local cluster that has lost all processes of
a role is stopped.

**Cost.** None.

**Test.** `test_a_missing_disk_stops_only_its_worker` in `tests/test_partial_start.py`.
