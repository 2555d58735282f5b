# Nothing prevents a rolling upgrade that skips a release (N34)

**Found by** the author of [rolling upgrades](rolling-upgrades.md) (a model), by reading.

**Cause.** A program starts at `kMinRunningFeatureVersion`, and every process that reads its messages learns that version. If the cluster's is lower, that
finalizes it beside programs that cannot follow.

**No pair of releases triggers it.** 0.4.0 and 0.4.1 both start at version 6, and the releases before 0.4.0 cannot run beside either. It needs a program that starts
at version 7.

**Why this release cannot refuse that program.** Its messages have version 7, like those of a worker that has learned of a finalization which a lost etcd has
forgotten. Refusing workers by their newest version would also refuse an upgrade of the stopped cluster across two releases, which must work. The check belongs in the
later program: at its start, it can ask the coordinators for their release and the cluster's version.

**Open.** No fix was tried.
