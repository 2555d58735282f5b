# An export aborts if most workers accept no connection

A lead of two operations testers (models). Open.

**Symptom.** Four hosts are added to three, and neither those three nor the client can resolve their names. `sort --output` aborts on its
round budget after 16 s, with exit 4. A stored sort succeeds. With resolvable names both succeed. No record is lost or changed.

**Cause.** The leader isolates the smaller side, which is the only one that the client can reach. With a packet filter, the export
succeeds if only the client, or only the three workers, cannot connect to the four.

**Not fixed.** The choice of isolated workers would have to consider each client's links. That was not implemented.

**No bug.** The `decommission` of the four waits, because a copy's target connects to its source. It ended 3 s after the names resolved.

**Test.** `test_partitions.py`: `an_export_finishes_while_its_client_reaches_only_the_smaller_side`, an expected failure.
