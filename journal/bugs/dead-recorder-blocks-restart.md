# With a rack down, one restart of a control host stopped all service (XS2, partly open)

**Found by** the storage tester (a model). The fix of K8 caused it.

**Symptom.** etcd regained its quorum, but the leader waited for a worker of the dead rack. The `cluster up` that started the rack exited 1.

**Cause.** A dead recorder without a replacement stayed a recorder forever. The leader also ignored that the surviving etcd member provably
had every commit. `cluster up` took the first refusal for final.

**Fix.** A member that restores the quorum with such a survivor counts as verified
if both processes of the survivor's last quorum were. `cluster up` gives the processes that it started 10 s to end a wait for confirmation.

**Rejected on paper.** Trusting a verified survivor alone: it can have lagged, and then formed a quorum with a rolled-back member.

**Also changed,** without a test: a rejoined member keeps its evidence when it restarts to register, and the leader keeps a stopped
member's verified run ID.

**Failed attempt.** Removing the dead recorder after 15 s [let a rollback be served](smaller-recorder-set-misses-rollback.md), and was undone.

**Open.** If etcd cannot prove its continuity, the leader waits for a dead recorder that had no replacement, or for `cluster recover --force`.

**Why no rule at the start can serve.** Take workers A, B and C, of which C has been down for any length of time, and two histories:

1. The power fails, and etcd, A and B start again.
2. The disks of etcd and A, which can be one machine, are saved in a snapshot at that same moment, and B fails. C returns, and A and C
   acknowledge an ingest. The snapshot is restored, C fails, and etcd, A and B start.

The running processes have the same disks in both, so a leader that serves in the first loses the ingest of the second. Version 0.2.0
did, which was K8. The second history can be prevented only by refusing its ingest until B has witnessed C's return. That stops ingest
with one machine down, as in XF2, and no `--force` ends that wait.

**Not attempted.** An orderly stop could seal the catalog with the names of the running recorders, all of which the next start must
then reach. That needs a new catalog change, and covers neither a power failure nor hosts that stop one by one.

**Undone.** The survivor's proof [was unsound](stale-survivor-serves-rollback.md).

**Tests.** `test_cluster_up_waits_for_the_recorder_that_it_starts`.
`test_a_restart_of_etcd_needs_no_recorder_that_failed_long_before` is an expected failure.
