# Incremental sorts

## Problem

Sorts are 60% of a night's CPU time, and 29 of their 30 days are unchanged. But a few late records and retractions arrive in most old
days. Their keys are random, so 20 of them fall in most of a day's files.

## Options

Only the last was built. The others are estimates, from a full sort's 200-330 ns per row.

| A day with late rows | Cost per old row | Assessment |
| --- | --- | --- |
| Sort it again | A full sort | Two thirds of a night with late rows in 20 days. It remains the fallback. |
| Sort the affected key ranges again, as a repair does | A scan, and a sort of most parts | Unless the key is the storage order, the whole day is read. |
| Add a file of late rows | Nothing | Breaks the order of a partition's files, and cannot remove a row for `net`. |
| Decode each affected file, merge and encode | About 100 ns | A third of a sort. |
| **Copy the file's pages, and encode only the affected blocks** | Two copies of 23 bytes | Chosen. It works for every key. |

## Design

The leader decides at submission, from the client's description of the previous export, and stores the decision with the planning
inputs. The ordinary sort then runs on a slice: the changed days, and the later ingests of the kept days. Its code knows nothing of this.

The exporter stages the rows of kept days as plain words. Each kept file's lower bound, from the manifest, limits its share of them, and a task on that file's
machine fetches the share. A binary search that decodes only the leading key columns finds each affected block of 4,096 rows.
A row group's dictionary only grows, so the copied pages stay valid. Its statistics must stay exact, since readers answer `MIN` and
`MAX` from them. So if a retraction removes an extreme, that column is decoded until a page reaches the old bound.

With `net`, a late retraction's record is in a file, so the cluster keeps unmatched retractions, and the exporter applies
`on_unmatched`. The client therefore supplies the job's result at the commit. Its sums of each file's count and checksum are checked
against the cluster's result, and the merged rows against the staged ones.

Kept files enter the assembly as hard links, so publication and its crash recovery are unchanged. Whatever goes wrong with a kept day
after the submission has one remedy: a plan revision without that day.

## Measurements

`bench.repeat`, 8 cores of an overloaded host, in CPU seconds. Every answer was checked. A corrected night has 10 late records and 10
retractions in each of 20 days.

| Workload | Night | Full | Incremental | Ratio |
| --- | --- | --- | --- | --- |
| `sort-source-time-net`, 60M flows, three nights each | Clean | 15.4, 12.0, 12.3 | 1.4, 0.9, 1.0 | 0.078-0.089 |
| | Corrected | 17.2, 16.7, 20.1 | 2.6, 3.3, 3.0 | 0.150-0.195 |
| | First, one night | 18.1 | 20.6 | 1.14 |
| All 12 sorts, 15M flows, one night each | Clean | 18.4 | 3.7 | 0.20 |
| | Corrected | 17.8 | 7.7 | 0.43 |

Corrections thus cost about 47 ns per row of a corrected day at 60M flows, against an estimated floor of 10 ns for the copies.
At 15M flows, the new day is a sixth of a clean night. The rest is fixed: etcd, polling, and creating and linking thousands of small files.

Profiles of that corrected night, one before and one after, show the following. The total changed from 7.6 to 7.2 s, since ext4's inode
allocation happened to take 1 s longer in the second.

| Change | Before | After |
| --- | --- | --- |
| Keep the thread pool and its pages between the phases of the merges | 446 ms of zeroing pages | Under 44 ms |
| Do not poll the leader for each merge, and send layouts and provenance once | 556 ms on the leader | 308 ms |
| One Zstandard context per thread | 94 ms | Under 44 ms |

## Wrong guesses

- The catalog would give the counts for `reuse`. A small ingest's segment spans days, and a compacted group spans ingests, so a scan of
  the time column now counts them, as a window of the sample round.
- A late row belongs to the last file that does not start above it. But a retraction sorts just before its record, so that of a file's
  first row went to the previous file. Copies of one record can also span files; such a day is sorted again if a retraction is left over.
- One exporter could pass its directory to another. It had already resolved the path's links, which differ between machines.
- An undo would invalidate only its ingest's days. It invalidated those of the rewritten segments, and a compaction merges small ones
  across days. The removal log now has the days of the latest 1,024 ingests.

## Missing files

At first a day was kept whole or not at all. With local directories every machine has a file of most days, so one absent machine cost nearly
a full sort. Now the manifest has each file's *lower bound*: the shortest prefix of its first row that exceeds the previous file's rows. A
missing file is a *gap* between two such bounds. Files that may hold copies of one record are lost together.

| Where the scan drops the kept rows | Assessment |
| --- | --- |
| In the job's filter | It cannot tell a late row from a kept one. Not built. |
| In the scan's slice | Each job has other gaps, so 12 sorts would read all days 12 times. Not built. |
| **In the sort's consumer, which gets each row's ingest** | Chosen. The sorts still share scans, but no shuffle. |

The exporter writes a gap's rows as ordinary files, so this works for CSV too. The scan of all days remains, since a key range is in every segment.

## The number of files

The new day was divided like any sort, with two to four parts per worker. That made 576 files per night on 16 workers, each with its requests, permits and
`fsync`, and each to be linked on 29 later nights. Such a sort's parts now have 262,144 rows, unless memory or the load bound needs more parts.
The 12 sorts of a new day of 3.5M flows took 10.9 and 13.2 CPU s before, and 8.4 and 9.2 after, in alternating unchecked runs on a loaded host.

## Limits

CSV has no block structure to copy, so its days with late rows are sorted again.
