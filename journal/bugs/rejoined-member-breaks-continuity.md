# A paused machine stopped the cluster after an etcd member had rejoined

**Found by** the fixer of round charges (a model). The independent check failed in 2 of 16 runs on a loaded host. A wiped etcd
member rejoined, the leader's machine was paused at once, and the next leader served nothing until that machine returned.

**Cause.** This came from the fix of K8. A leader skips the wait for all recorders only if most etcd processes are those that its
predecessor recorded, and the paused leader had not yet recorded the new one. The old 5 s timeout had hidden that.

**Fix.** A member that joins a quorum remembers the other members' run IDs. If most of those are verified, so is it, since they
held every committed write when they admitted it.

**Cost.** One more request to each supervisor when a member rejoins.

**Test.** `tests/test_etcd_continuity.py` failed without the fix.
