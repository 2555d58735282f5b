# Segment groups

## Problem

The leader kept every segment in memory, and walked them all for snapshots, status and compaction. At 30 million segments
it took 7.7 GiB, and a successor needed 16 to 19 s for the catalog alone. Segments were sized by the ingest, so five-minute
files from 200 exporters made 586 segments a second.

## Options

| Option | Assessment |
| --- | --- |
| Each commit appends to the open group of its copyset and day | Not built. Every commit must update a member list on its replicas, and a replica that misses one version needs a catch-up protocol. |
| A stable group ID with numbered versions | Not built. Inventory, repair, pins and collection would each track pairs, and workers would count references to segments. |
| A new segment is a group by itself; groups merge in the background; each version is a directory of hard links with a new ID | Chosen |

With the third, the commit path is unchanged, and a group is immutable exactly as a segment was. Uploads, inventories,
quarantine and collection needed no new rule, the file system counts the references, and each segment of the release is
already a group. The price is about 6% of ungrouped entries in the catalog, and that repair copies a pinned old version
separately from the new one.

Undo and expiry send their rule to a group's replicas. Each links the untouched members into a new version and names the
members that lose only some rows, which are rewritten. The leader never reads a member list.

A first sketch quarantined a whole copy for one damaged member. Three copies with three different damaged members would then
have lost data that the release keeps. A copy can therefore be partial, and partial copies complete each other. That also
made the copy of a 14 GB group resumable.

Late retractions would have given nearly every segment a range of many days. The client now writes them to segments of their
own, and a segment joins the shortest aligned span of 2^k days that contains it. The first version also split ingests of 50
rows, which doubled their files; it now starts at one block. Late records of several days are not yet split by day.

## The catalog's size

`model_catalog` commits 30 days of five-minute files from 200 exporters, 3e13 records, to the real catalog and compaction
planner, with modelled workers. It ends with 29.4 million segments in 63,401 groups, and never has more than 67,353. The
checkpoint has 1.5 MB; real groups vary more, and will pack less well.

## The leader

`python -m bench.catalog_scale` serves that catalog and 15.12 million ingest IDs from three real coordinators and etcd
members to 1,000 mock workers, without TLS, under 100 commits per second. Mock tasks never finish. Each phase lasts 60 s.
The host had 32 cores and, from other work, a load average of 60 to 190, so the tails are pessimistic and noisy.

| | Run 1 | Run 2 | Run 3, with paced merges |
| --- | --- | --- | --- |
| Commit p99 in ms: alone, with one merge of 6,000 groups | 300 | 435 | 210 |
| With the expiry of a day | 187 | 147 | 2,041 |
| With the submission of the nightly batch's flow jobs | 235 | 238 | 143 |
| With an expiry during that batch | 166 | 172 | 135 |
| Seconds until 1,000 tasks are out | 1.0 | 3.2 | 1.6 |
| Seconds from killing the leader until all workers have a session | 1.0 | 1.4 | 1.2 |
| Slowest commit across that failover, in seconds | 1.9 | 1.9 | 1.5 |
| Leader's cores, by phase | 0.75 to 0.89 | 0.72 to 0.90 | 0.67 to 0.90 |
| Leader's peak memory in MiB | 197 | 201 | 154 |

No run had a takeover. The expiry of a day, 1e12 records, took 0.08 to 0.19 s. An earlier run with phases of 12 s, at a load
of about 50, had a p99 of 74 to 102 ms outside the failover; it was too short for a merge or a flush of the index.

The first phase was the worst in runs 1 and 2. It contains the merge, whose 6,000 tasks all started at once. They now start
at 400 merges a second, and in one run that phase's slowest commit fell from 730 and 900 ms to 330 ms. Run 3 had one stall
of 2.5 s, 17 s after the expiry had ended, while other tests wrote to the same disk. Its cause was not identified.

The profile is flat. The kernel has 48% of the samples, mostly thread wake-ups; the leader answers 2,000 heartbeats a second. No
function of the leader's own has over 1%, and walks of ordered maps have 5%.
