# The ingest index

## Problem

The catalog held every remembered ingest in memory, so it kept only 200,000 per dataset: 33 minutes at 100 commits per
second, after which a repeated ID was stored twice. Remembering 35 days at 5 per second takes 15 million IDs, and refusing
duplicate files takes as many digests again.

## Options

Only the last was built; the other figures are derived.

| Option | Assessment |
| --- | --- |
| One etcd key per ID | 30 million keys exceed etcd's memory, and `cluster recover` could not restore them. |
| Files in commit order, with fingerprints in the leader's memory | 140 MB, which a cold leader must rebuild from 240 MB of hashes before its first commit. |
| An embedded database on each coordinator | Needs its own replication, catch-up and recovery. |
| Immutable shards by hash range, stored as segments are, with a buffer in the catalog | Chosen. Repair, scrubbing, racks and recovery apply unchanged, and a new leader loads nothing. |

A shard's 32 KiB pages divide its hash range evenly, so a lookup is one ranged read from one worker, with no directory or
filter. The hash is seeded per dataset, so chosen IDs cannot overflow a page.

There is one level. Shards are rewritten in rotation, about 3 MB for every 64 new entries at full size. That is a write
amplification of several hundred, but in absolute terms three small files a second at 100 commits per second. More levels
would cost a read each on every commit.

## Measurements

15.12 million IDs take 840 shards. In the run of [segment-groups.md](segment-groups.md), every commit looked its ID up,
one in 20 repeated an indexed ID and was recognized, and 517 rewritten shards remained after five minutes. Decoding pages
took 0.7% of the leader's CPU samples.

## Cost

The leader now calls workers during an ingest, and an ingest waits while all copies of its page are down. Shards therefore
have five copies. A dataset with fewer than 4,096 entries has no shard.
