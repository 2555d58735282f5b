# A smaller recorder set missed a rollback (XF1, XF2)

**Found by** final check tester (a model). After one of three workers was down for 19 s, a restored etcd and one emptied disk were
served without an acknowledged ingest. Two successive rack outages also blocked ingest.

**Cause.** A fix for availability removed a dead recorder. The restored catalog then named only two recorders, and neither held
the later commit record.

**Fix.** The removal is undone, because a wait is better than a wrong answer.

**Cost.** A cold start [waits for the dead recorder](dead-recorder-blocks-restart.md) again.

**Test.** `test_etcd_continuity.py::test_a_recorder_that_was_down_for_long_still_witnesses_a_rollback`
