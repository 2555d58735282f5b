# A test of corrupt parts quarantined the workers of a shared cluster

**Found by** test auditor (a model), by reading. No full run is known to have failed for it.

**Cause.** The leader gives the source of a corrupt part no task for 20 s, provided that most workers are healthy. The next tests
of `tests/test_export_faults.py` wait until `exporter-1` stages a part. After an experiment had corrupted only the parts of
`worker-1`, that exporter staged none. Usually every worker has a part at that moment, so none is avoided.

**Fix.** `test_a_corrupt_streamed_part_is_recomputed` starts its own cluster, with the same options and data.

**Cost.** Two more cluster starts.

**Test.** That test, whose assertions are unchanged.
