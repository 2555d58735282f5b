# After two recoveries, one old etcd disk replaced the other logs (N2)

**Found by** a tester of earlier fixes (a model).

**Symptom.** etcd is lost and recovered, then restored from a backup that predates that, and recovered again. One member returns with its disk from between the
two. It replaced both other logs, the leader refused to serve, and the next recovery discarded every batch.

**Cause.** The second recovery keeps the restored logs and their generation, which is lower than that of the abandoned disk. The highest generation always won.

**Rejected on paper.** Raising the members' generation at a rebuild is not atomic. A member that has raised it would outrank a longer log that has not.

**Fix.** Each commit record names the etcd cluster that stored it. If both other members have logs of a lower generation, and the records of the catalog's newest
generation all name another etcd cluster, the member sets its log aside and joins the others. It needs the workers of all but one failure domain, as before.

**Cost.** None. A forced start without another member still takes the highest generation.

**Tests.** `test_abandoned_etcd_history.py` was an expected failure. `start_policy_test.cpp` has the cases in which a later generation must stay.
