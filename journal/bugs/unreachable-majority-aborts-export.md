# An export aborts if most workers accept no connection

A lead of two operations testers (models).

**Symptom.** Four hosts are added to three, and neither those three nor the client can resolve their names. `sort --output` aborts on its
round budget after 16 s, with exit 4. A stored sort succeeds. With resolvable names both succeed. No record is lost or changed.

**Cause.** The leader isolates the smaller side, which is the only one that the client can reach. With a packet filter, the export
succeeds if only the client, or only the three workers, cannot connect to the four.

**First attempt.** After an unreadable part, isolate the other side if the rest hold every group. The test still aborted: half of its
segments had all three replicas on the four new workers, so no choice of sides can work. The code was dropped before its commit.

**Fix.** A reader whose worker does not answer asks the leader, which both can reach. The leader passes each request on as a command, and
the worker sends it 128 KiB (`PartRelay`, `PartSender`). The leader holds one piece per reading thread, and nothing is computed again.
Stored parts are not relayed.

**No bug.** The `decommission` of the four waits, because a copy's target connects to its source. It ended 3 s after the names resolved.

**Test.** `test_partitions.py`: `an_export_finishes_while_its_client_reaches_only_the_smaller_side`.
