# Commit records are a copy of the catalog's log

## Problem

`cluster recover` must rebuild a lost catalog with every acknowledged batch, and must not bring back what was undone,
expired or dropped. The records must also stay flat in size over many nights.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Each batch's replicas keep its record, as first designed | Removals need tombstones that outlive every stale copy, so they either grow forever or need their own agreement on when to go. Compaction links records that lie on different workers. Checking a rollback means hearing from all but one of 1,000 workers. |
| Every worker keeps the whole log | 100 commits a second on 1,000 workers is 100,000 deliveries a second through the leader. |
| **Five workers on different machines keep the whole log, and all keep a recent position** | Chosen |

etcd and those five store the same bytes: a checkpoint and hash-chained changes. Recovery is the replay that every
leader runs at its start, so it has no logic of its own for undo or compaction, and a checkpoint bounds the size. An
acknowledgement waits for two of the five, so three can stall at no cost. The price is that recovery relies on those
machines rather than on each batch's replicas: losing etcd and all five disks at once loses the catalog.

A change applies in memory at once and is written with its neighbours. A failed write ends the leader, so there is no
rollback code; replies and deletions wait for the write.

[catalog-rollback](catalog-rollback.md) has how the five are chosen and replaced.

## Replica locations are not stored

Each leader learns them from the workers, as GFS does. Repair then writes nothing to etcd, and an empty or old disk is
the ordinary case instead of a special one.

## Measurements

`python -m bench.storage`, 16 workers of 32 MiB, 3 coordinators.

Failover is the time from killing the leader to the next acknowledged ingest, with 2M segments and 375,000 placeholder
files per worker on tmpfs.

| Segment lists | Catalog | Leader's peak | Failover, 16 cores at a load of about 100 | 16 idle cores |
| --- | --- | --- | --- | --- |
| 72 bytes per segment | 144 MB | 884 MB | 22.5 to 25.0 s | not measured |
| Bit-packed by column | 22.6 MB | 685 to 738 MB | 18.0 and 19.9 s | 9.2, 10.8 and 12.3 s |

The catalog now loads in 0.8 s, so standbys keep no warm copy. Most of the rest is the workers' 6M file reports, which
the leader applies under one lock; that is the next thing to shard.

At 100 commits a second, from one CLI process each, an ingest of 100 records took 115 ms at the median and 164 ms at
p99 over 1,000 ingests. An earlier run of 1,500, which still sent every change to the five workers at once, gave 155 and
250 ms. The leader used 0.4 cores in both, over half of it in the kernel, mostly waking threads.

## Wrong guesses

- The first segment list was 72 plain bytes per segment, on the guess that 144 MB would load in about 3 s.
- The scrubber first quarantined a file on any error. A transient one, such as too many open files, could then have
  removed a last copy. Now only a failed checksum does, and nothing leaves quarantine while a segment has no copy.
- After a leader change, job output was declared lost if its workers had not reconciled within 1.5 s, and a finished
  sort ran again. The commit now waits for workers that are still expected.
