# A missing export disk stopped a local cluster (VS3)

**Found by** tester of the storage fixes (a model). `cluster up` stopped every process.

**Cause.** All exporters share the root, so the cluster [had lost a whole role](missing-disk-stops-every-process.md).

**Fix.** Exporters are not a required role.

**Cost.** None.

**Test.** `test_a_missing_export_disk_stops_only_the_exporters` in `tests/test_partial_start.py`.
