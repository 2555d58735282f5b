# Which evidence excludes a rollback

## Problem

Two needs conflicted. A rollback was served if two workers were restored together with etcd while the later ones were down. And one dead
recorder blocked a cold start, which with 1% of 1,000 machines dead is 4.9% of them. All probabilities here are by arithmetic.

## What no rule can detect

Let P be the processes of a cold start, and let a worker outside P be dead.

1. The cluster stops, and P starts.
2. The cluster stops, and the disks of P are saved block by block. All processes start, and acknowledge an ingest. The cluster stops, the
   saved blocks are put back, and P starts.

Every bit that P can read is equal, and a longer outage in the first history makes the clocks equal too. So a rule that serves in the first
serves the rollback in the second. Waiting for all workers does not escape this: let P be all. A rule can only raise the number of
machines whose blocks must be old.

The [earlier argument](../bugs/replaced-disk-confirms-rollback.md) assumed the same of restored *files*. That was the wrong guess: a copy has
another inode and birth time.

## Options

Only the chosen ones were built.

| Option | Outcome |
| --- | --- |
| Wait for every worker at each cold start | A large site would always need `--force`, which then protects nothing. |
| Clients keep their last position | It protects only a client that saw the lost ingest, and a deliberate restore must reset every client. |
| **A worker's position file names its own inode and birth time** | Chosen. Each write makes a new inode, so a copy in place shows too. A copy counts as an empty disk until a serving leader sends a position. |
| **Each append of commit records replaces a second such file** | Chosen. Positions are written every 10 s at most, and `rsync` keeps an unchanged file: without this, 7 of 24 restores right after an ingest were served. Writing the position with each append would cost two fsyncs. |
| Acknowledge on three or four recorders | The loss of two or three recorders with half of the workers would stop ingest, which goes on today. |
| Acknowledge on 1% of the machines plus two | Twelve deliveries for every commit, and eleven dead machines can block the start. |
| **Acknowledge on four recorders, or else on `witness_count` machines** | Chosen |

## The witness rule

The catalog stores w = `witness_count` with the recorders: 5% of the live machines plus two, at most a third of them, and 0 below nine.
Besides the two failure domains, a change needs min(4, w) recorders or w machines. Other workers are asked only after 100 ms, so normally no
message is added. A change of the recorders or of w needs the previous rule.

So for any state S, a later acknowledgement has left later state on four recorders of S or on w machines. If at most two recorders and at
most w - 2 machines are silent, empty or copied, two of those witnesses report, and one may be a snapshot. The bound is tight: with one more
missing, the missing ones and one snapshot can have been the only witnesses. The earlier rule remains as a second way to start.

With 1% of 1,000 machines dead, the workers now block 0.001% of cold starts. The costs: an ingest waits for the fourth recorder instead of the
second, and stops if fewer than w machines survive a sudden failure, until more return or the dead are decommissioned.
On nine workers of an overloaded host, the median of 100 one-record ingests was 49, 51 and 47 ms, alternating with 64, 56 and 45 ms for 0.3.1.

## What remains

- Snapshots of two witnesses, with the others down, hide a rollback. One suffices if workers joined after the snapshot while four recorders
  were down. Closing that blocks the restart of two machines while a new worker has yet to start, which a test requires.
- A worker that neither the restored catalog nor the leader's configuration names is not awaited.
- Below nine machines a dead recorder [still blocks a cold start](../bugs/dead-recorder-blocks-restart.md), since two machines may ingest.
- A dead control host blocks one too, which is 3% of them. Its log and one old disk can be the only two with a job's result, and workers
  witness only the catalog.

## Tests

`recorder_set_test.cpp` draws witnesses at random, and checks that no start succeeds without them. `tests/test_rollback_witnesses.py`
restores copies, and `tests/test_witness_quorum.py` directories that keep their inodes. Its first test is history 1 above, and its
expected failure is history 2.
