# Rolling upgrades

**Problem.** RPC required equal protocol versions, the first new leader raised the feature version, and a leader of another release aborted
running batches. Partial results of two kernel versions would have passed the coverage check.

Only the chosen options were built.

| Decision | Chosen | Rejected on paper |
| --- | --- | --- |
| Protocol version | The client derives it from the cluster's feature version, and the server accepts a range. | Negotiation adds a round trip to each connection, since the first request follows the greeting at once. |
| Kernel version | It is the release's name. Only workers of the leader's release get tasks, and the name seeds the checksum of saved shuffle output. | A number kept by hand lets jobs run through more upgrades, but forgetting to raise it gives a wrong answer. |
| A batch under a leader of another release | A plan revision restarts each unfinished job. Planning inputs became a versioned record for this. | Aborting fails a cron job. Waiting for a leader of the old release never ends after the last coordinator is upgraded. |
| A job whose replicas are all on the other release | It waits, without a stall timeout, while such a worker sends heartbeats. | Remote scans would need a second read path. |
| The version of an empty catalog | The previous release's. The leader that created it finalizes it once it serves. | With the newest, a loss of etcd during an upgrade would finalize it. |

**Found while reading the code.** A leader could commit a stored sort and die before storing its outcome. `commit_output` is idempotent, so the
next release would have kept those segments under its own part boundaries. It now deletes them first. Export staging files were written in the newest
version, which an older exporter could not read.

**Test.** A second compilation costs about 40 core-minutes. So the versions that are compared at run time are one object, `kProgramVersion`, and
the test build links the same objects again with another. That build adds no field. But once finalized, it writes its version into every stored
record, which the first build refuses; `feature_version_test.cpp` covers added fields.

**Limits.**

- With random placement, a large dataset soon has a segment with no replica on the leader's release. Jobs then wait for most of the roll.
- No test records the layouts of RPC messages and planning inputs yet, since none is released.
- A program that is two feature versions ahead raises the version of each process that reads its messages, so it now [refuses to start](rolling-upgrade-skips-release.md).
- An old coordinator can take a vacant lease after the finalization. It exits when it loads the catalog, which costs one more failover.
