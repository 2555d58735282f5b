# Four waits that exclude a rollback (N33)

**Found by** a review of the known issues (a model). Each has an expected failure. One old disk, or one machine's snapshot, must lose nothing without an operator.

| Wait | A history in which it is needless | One with the same running disks, in which serving loses a write |
| --- | --- | --- |
| For the etcd member C with the longest log, which cannot start | C's last entry was never committed. | C and A committed it, and A returned from a snapshot. |
| For the third etcd member C, after A and B were apart | A and B are intact, and C has nothing more. | B was cut off, A and C committed a write, and A returned from a snapshot. |
| For a control host or a recorder at a cold start | See [the dead recorder](dead-recorder-blocks-restart.md), and the row above. | |
| For a third witness, when two of nine machines remain | A and B acknowledge an ingest, and nothing else fails. | They acknowledge it. Then etcd's machine A returns from a snapshot, B is down, and the other seven start. |

The start in the last row has the disks of a plain restart with one of nine machines dead, which must serve. So ingests on two machines and that cold start
exclude each other.

**Left to try.** The first two rows assume a write that only etcd has. Workers now witness ingests and [ended batches](etcd-lacks-latest-results.md). If they
also witnessed submissions, round ledgers and export commits, two members could start on their word. That costs a commit record for each round, and jobs
could not run on one machine. It was not built.
