# Many nights

## Problem

Disk use, the catalog and memory must stay flat while a team ingests, runs a batch and expires data every night.

## Nights with faults

`tests/test_nights.py` runs on 4 workers of 32 MiB and 3 coordinators. Each night has 20,000 flows, a new link log, a
batch of every job kind that the oracle checks, an expiry and a net compaction. It also has one fault: a killed or
paused worker, an emptied disk, a killed ingest, etcd member or leader, or a refused job. Memory is `RssAnon` of
processes that no fault restarts after the ninth night. Figures are MB; the first three rows are from a separate run.

| Night | Workers' disks | etcd's values | etcd's file | Leader | Worker | etcd |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 4.57 | 0.08 | 0.74 | 3.7 | 2.4 | 48 |
| 20 | 4.55 | 0.07 | 0.74 | 5.3 | 2.7 | 52 |
| 30 | 4.70 | 0.12 | 0.93 | 6.3 | 2.7 | 62 |
| 60 | 4.75 | 0.12 | 0.94 | 8.1 | 2.9 | 73 |
| 90 | 4.91 | 0.17 | 1.04 | 9.1 | 3.3 | 77 |
| 120 | 5.09 | 0.22 | 1.16 | 9.7 | 3.3 | 84 |
| 150 | 4.98 | 0.19 | 1.16 | 11.4 | 3.3 | 85 |
| 180 | 4.94 | 0.17 | 1.16 | 11.3 | 3.3 | 92 |
| 210 | 5.13 | 0.23 | 1.29 | 12.3 | 3.3 | 94 |

Every answer was right. Disk use and the worker's memory are flat. Three things grow:

- **The leader's memory**, by about 30 KB a night, so 210 nights exceed the test's allowance of 4 MiB. Most of it seems to be
  glibc's per-thread arenas. From the 50th to the 1,050th small batch it grew by 2.9 MB, and by 0.7 MB with
  `MALLOC_ARENA_MAX=1`, though only the first run also ingested. The coordinator now uses two arenas and trims them every 2 s. In a rerun
  of 70 nights it had 3.1 MB at night 10, 4.1 at night 30, 4.5 at night 50 and 4.4 at night 70.
- **etcd's memory.** In that rerun it went from 47 MB to 73 at night 40, and 76 at night 70. The next section has the cause.
- **The catalog**, up to the limit of 64 summaries per dataset. Expiry deletes summaries, but undo and net compaction do
  not, so the planner's device estimate includes devices that have left the log.

## etcd's memory

It is the raft log. etcd keeps the entries since its last snapshot and 5,000 before it, and Go's collector lets the heap reach
twice its live size. A lone etcd with 40,000 puts of 4 KB levels off at:

| Setting | MB |
| --- | --- |
| `--snapshot-count=5000`, as before | 97 |
| `--snapshot-count=500` | 63 |
| and `GODEBUG=madvdontneed=1` | 57 |
| and `GOGC=50` (chosen) | 44 |

The guess that this explained everything was wrong: the nights still grew, from 47 MB at night 60 to 78 at night 360, and heap
profiles showed the growth in raft entries beyond the limit. etcd's leader skips log compaction until 30 s after it has sent
a snapshot. A restarted member rejoins from a snapshot, and the test restarts one about every 18 s, so compaction never ran.
The leader of three members, after each 4,000 puts of 4 KB:

| Phase | MB |
| --- | --- |
| No fault | 49, 62, 64, 67, 67, 67 |
| A member rejoins about every 10 s | 91, 109, 135, 161, 187, 214 |
| No fault, from 35 s later | 187, 157, 120, 82, 77, 76, 77, 76 |

So it is bounded unless members keep restarting less than 30 s apart, and the memory returns afterwards.

## Small ingests

After 10,000 ingests of 1,000 links on 4 workers, automatic compaction had left 242 segments, against 87 for one ingest
of the same size. A `ranks` scan took 32 ms against 33 ms, as medians of 15 that include the job's fixed cost.

## Rewrites at 32 MiB

A rewrite may take 2.5 MiB, although the worker's division of its cap sets aside 1 MiB for storage. With two sorts and
repeated expiry of every segment, on records of 80 and of 4,016 bytes, the workers peaked at 24.6 MiB. The allowance for
overhead covers the difference, so the division was left alone.

## Full disks

On a file system of 700 MiB, a sort with a filter ran until writes failed, because the planner cannot know how many
records pass. It now fails after its sample round. Dropping the dataset then freed nothing: the unsuccessful batch held
its snapshot for `batch rerun`. Removals now name such a batch. Stored output is still not estimated in advance.
