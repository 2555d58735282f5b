# Nothing prevents a rolling upgrade that skips a release (N34)

**Found by** the author of [rolling upgrades](rolling-upgrades.md) (a model), by reading.

**Cause.** A program starts at `kMinRunningFeatureVersion`, and every process that reads its messages learns that version. If the cluster's is lower, that
finalizes it beside programs that cannot follow.

**Fix.** An earlier program cannot refuse the later one, whose messages look like those of a worker that has learned of a finalization. So each server asks the
running ones before its first other message, in requests of version 6, which raise nothing. It exits if one is two feature versions behind, or if a leader
of another release has a cluster version that it does not run beside. A stopped cluster has no process that answers, so it can still skip releases.

0.4.1 itself asks nobody, since every release that can run beside it has version 6. It answers the next release, and the tests' `next` build runs the check.

The recovery tester (a model) found that `cluster restart` stopped the leader first. It then waited forever for a successor that had refused, or passed an
unfinalized cluster, since no leader answered. The command now runs the check before it stops anything.

**Cost.** From the next release on, a start waits 1 s for each control process that is silent.

**Tests.** `test_upgrade_order.py`: `the_next_release_starts_only_after_finalize`, which failed without the fix. The refusal beside the programs of 0.4.0 was
checked once with a build of that release; CI has none.

**Not covered.** While no leader answers, as when its host is restarted first, the next release can start on an unfinalized cluster whose running processes all have the previous one. That finalizes it.
