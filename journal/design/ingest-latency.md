# Small ingests during the batch

## Problem

With 100 clients that each commit 100 records a second, the p99 of an ingest must stay under 250 ms while the nightly batch runs.
With the clients on the cluster's 16 cores it was 4.2 s, and the batch took three times as long.

All figures are from one virtual machine with a virtio disk (ext4 without a journal, mounted with `discard`). Its other 16 cores
were overloaded by builds and tests that also used the disk, which doubled the CPU time of a process start. Steps were traced
with timestamps in the client, `perf`, and samples of the kernel stacks of blocked threads.

## The floor

An ingest needs one process start, three calls to the leader, and four fsyncs in sequence: the segment and its directory on two
workers at once, etcd's log, and the commit record. On the idle disk those take 1.2, 0.9 and 0.9 ms. Loading the client takes
about 8 ms on an idle host, so the floor is about 15 ms, and most of it is the process.

Under bulk writes each fsync makes three to five passes through the disk's queue, so it depends on the bytes in flight:

| Writers | MB/s | Append and fsync, median | New file, rename and both fsyncs |
| --- | --- | --- | --- |
| None | | 0.9 ms | 1.2 ms |
| 32 of 2 MiB, direct, as the export had | 1,690-2,030 | 55-145 ms | 280 ms |
| 4 of 2 MiB, direct | 1,750 | 14-18 ms | 35 ms |
| 2 of 2 MiB, direct | 1,550-1,630 | 7-9 ms | 16 ms |
| 32 of 128 KiB, direct | 910 | 14 ms | 28 ms |
| 32 of 128 KiB, cached, each awaited | 1,190 | 7 ms | 14 ms |

## Steps

Each row adds to the one above. Times are the ingest's p50 / p99 in ms, from single runs of 400 to 2,800 ingests.

| Change | Client's CPU ms | No batch | Batch on 20M flows | Batch on 100M flows |
| --- | --- | --- | --- | --- |
| Before | 93 | 377 / 757 | 1,296 / 4,192 | |
| Arrow without unused libraries (`cli-start-up.md`) | 47 | 135 / 196 | 246 / 568 | |
| Reader threads start with the second chunk | 38 | 133 / 213 | 269 / 558 | |
| Spare uploads, no linearizable read per write, system allocator | 35 | 74 / 134 | 144 / 335 and 188 / 658 | |
| Lower priority for tasks and exports | | | 135 / 241 and 134 / 276 | 163 / 1,347 and 194 / 2,920 |
| Paced writes; the schema query does not wait for etcd | | | | 137 / 327 |
| Deletions leave the store's lock, and last 10 ms per response | | | | 126 / 329 |
| `tercet` only chooses the program | | | | 110 / 283 |

Within the fourth row, opening the upload fell from 26 to 1.4 ms, the commit from 28 to 17, and opening the file from 22 to 7.

**CPU priority**, as the p99 of two alternating runs each on 20M flows:

| Task threads | p99 |
| --- | --- |
| Unchanged | 335, 658 |
| `SCHED_BATCH`, nice 10 | 293, 344 |
| `SCHED_BATCH`, nice 19 | 341, 340 |
| `SCHED_BATCH`, nice 10, slice of 30 ms (chosen) | 241, 276 |
| `SCHED_BATCH`, nice 19, slice of 30 ms | 246, 278 |
| `SCHED_IDLE`, one run | 332, and the batch took 10.6 s instead of 7.6 |

The batch alone took 4.1-4.6 s with the chosen setting and 4.3-4.5 s without, in six runs each. A thread cannot raise its
priority again and passes it on, so a separate thread starts the attempts.

**The disk** mattered only on 100M flows. There the shuffle files pass the kernel's threshold for background writeback, the
flusher writes 1.4 GB/s, and every small write waits 15 to 28 ms.

| Option | Outcome |
| --- | --- |
| I/O priorities | Not built: the queue is in the device, and the flusher does not use the writer's priority. |
| Two export writes in flight, always | Not built: it costs an export alone about 10%, and a slot's holder may wait a whole time slice for the CPU. |
| A log for small segments, to save fsyncs | Not built: three fsyncs behind a full queue still exceed the target. |
| Pace bulk writers, only while commits are frequent (chosen) | Dirty pages stay below the threshold, and a write waits 1 to 3 ms. A batch alone is not paced. |

Two later steps were measured on 100M flows with only the four unfiltered sorts, to save disk space. Pieces of 64 KiB instead of
128 cut the p99 of the upload from 74 to 51 ms and of the commit from 63 to 49, and the batch took the same time. Freeing scratch
files in steps targets one stall of about 200 ms per batch; its own gain was not measured.

## Result

`python -m bench.latency --replicas 2 --no-check`, with the clients on the cluster's cores. Each figure is one batch.

| Batch | Alone | With clients | Ingest p50 | Ingest p99 | Job p99 |
| --- | --- | --- | --- | --- | --- |
| 20M flows, pieces of 128 KiB | 3.4 s | 4.7-5.2 s | 79-87 | 230, 151, 175 | 232, 156, 191 |
| The same, Python client | | 4.2-4.7 s | 68-79 | 151, 160 | 141, 147 |
| 100M flows, four sorts, 128 KiB | 10.5 s | 16.2-17.3 s | 93-103 | 241, 371, 254 | 210, 235, 254 |
| 100M flows, four sorts, 64 KiB | 9.8-10.2 s | 15.8-17.8 s, once 24.5 | 87-104, once 179 | 214, 228, **2,723**, 198, 189, 212, 224 | 229, 171, 1,911, 208, 269, 217, 202 |
| The same, Python client | | 16.0 s | 92 | 194 | 175 |
| 100M flows, twelve sorts, 128 KiB, Python client | | 23.5 s | 117 | 399 | 305 |

Every run made 99 or 100 commits a second, except the slow one with 88. Its cause was not traced; other programs shared the disk. The
margin is small: a process start alone has a p99 of 105 ms on the busy cores. The clients and their commits use about five cores.

## Wrong guesses

- **The fsyncs are the problem.** With no batch at all the median was 377 ms, and half of that was starting and ending processes.
- **The nice value is enough.** A waking thread still waited for the end of the running one's slice. The long slice did more.
- **The leader's position file blocks its lock.** It never appeared among the blocked stacks. The schema query was slow because it
  waited for every pending catalog change.
- **A scratch file has no other name.** The first version truncated every scratch file before closing it. A stored part is a scratch
  file that was renamed into the segment store, so one of its copies was cut to 4 MiB while pacing was on. A review found it, and
  now only a file that was just unlinked is truncated.
