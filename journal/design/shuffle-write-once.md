# Writing a sorted record once, and reading it in large extents

## Problem

Beyond memory, the release wrote each sorted record to scratch up to three times: in the producer's file, the prefetcher's copy
and the packed part. At 3e13 records its reducers also merged on disk, and a fetch read extents of 1.6 KB. An extent is
`run bytes x part bytes / shuffle bytes`, so large extents need long runs and large parts, and both compete for one memory.

Unless stated, figures are from one 32-vCPU Zen 5 virtual machine that other work overloaded (load 40 to 180). Byte counts are
exact. Times are comparable only within a table, and moved by up to 1.5 times between runs.

## Design

1. **A sweep instead of a flush.** The run buffer keeps a chain of pages per partition, and writes the next partition in cyclic
   order whenever free pages are scarce. As in replacement selection, a run is then 1.8 times the buffer, and the disk works
   continuously. Filling and flushing two halves would give runs of 0.5 times the buffer.
2. **The same sweep for unencoded rows,** which gives slices 1.75 times as long for the same memory.
3. **A part is as large as its task's memory allows,** and no larger than extents of 256 KiB need. The sample measures the encoded
   size of rows in the worst region of the keys, since IPv6 flows take 33 bytes where the mean is 21.
4. **At 3e13 records** a part has 469M rows. Its task has several threads, and divides it again in memory.
5. **Direct I/O** for a file that the page cache could not keep.

## Result

`shuffle_probe` runs one producer with the planner's parameters for the 5-tuple sort. For the first row, its buffers and the number of
parts are both divided by 64. The filtered sorts that share a scan would shorten these extents by about a fifth.

| planned for | parts | run buffer | mean extent | bytes read per byte served |
| --- | --- | --- | --- | --- |
| 3e13 records, 1,000 x 64 GB | 64,000 | 12.5 GB | 308 KiB | 1.013 |
| 640M records, 16 x 512 MiB | 416 | 83 MB | 318 KiB | 1.000 |

On 16 real machines, commit b4d400a ran the cold benchmark in 89.9 s against the release's 394.8 s, and wrote 228 bytes per
record, exports included. That is one run, and it includes the shared scans and the parts in memory.

Requests grow with the square of the cluster. A sort now has more than one part per thread only if each request then carries 8,192
rows, or if memory requires it; 2.5e9 records on 250 workers get 1,000 parts. That change was not timed. Before it, 250 real machines
kept only 46% of the rate per machine of 16, with twice the system time.

## Serving a cold file

The roofline is the same file read with 32 MiB direct reads. Random direct reads of 320 KiB on 16 threads, without any serving,
reach 79% of that.

| path | MB/s, three runs | of the sequential rate |
| --- | --- | --- |
| A disk thread loads the extents into the page cache; 2 network threads | 551, 833, 882 | 18-29% |
| Asynchronous direct reads into pooled buffers; 2 network threads | 1,175, 1,162, 1,162 | 31-37% |
| The same, with the 6 network threads of a 16-thread worker | 1,804, 1,950, 1,859 | 50-68% |

I had chosen the page cache because a stalled reader then pins no memory, and had estimated its cost at 0.5 ns per byte. Producer and
readers together took about 2.8. That path remains for cached files, and for requests that find the pool empty. The last row was measured
at a load of 180. On an idle machine of 2 cores, nine runs served 1,499-1,734 MB/s: a median of 73% of the sequential rate, and 56-76%
in all, with extents of 318 KiB.

## CPU time

A microbenchmark routes 4M flows and sorts their ranges. Cells are ns per record for the 5-tuple, from the best of four repetitions
at a quiet moment. The floors of the two row moves are 64 bytes at the 12 GB/s that one core streams.

| stage | measured | floor |
| --- | --- | --- |
| pack | 2.9 | |
| classify | 7.2 | |
| scatter to the range's page | 5.9 | 5.3 |
| unpack a slice | 5.8 | 5.3 |
| encode; store; decode | 6.3; 1.1; 3.1 | |
| the reducer's pack; sort; unpack | 2.7; 11.0; 2.4 | |

| change | before | after |
| --- | --- | --- |
| Assign a batch's rows and prefetch them to L2, then copy them in a second loop (scatter, loaded machine) | 11-18 ns | 8-11 ns |
| Slices of about 700 rows instead of 350 (all stages) | 47-59 ns | 45-49 ns, once 64 |
| The next sort overwrites the last one's cached file (page clearing in the workers' profile) | 10-14% | 0.7% |
| No run buffer in a small worker, where it adds no length (workers' user time, relative to the release beside it) | 1.23-1.39 | 1.06-1.18 |

The last row also has the longer slices. In the third, the release's own share moved between 1.7% and 10.6% with the host's state, so
the gain is less certain than it looks.

The 12 nightly sorts of 24M flows on 4 workers of 110 MiB, exported to tmpfs, in core-seconds of workers and exporter, alternating:
25.6, 21.8 and 25.8 at commit dc13c09, against 26.7, 24.7 and 25.2 for the release. The workers now also encode the Parquet pages.
**So cached sorts gain only about 5% of CPU time.** The paged rows cost about 6 ns per record more than the release's scatter of
indexes, and are kept for the memory that they leave to the run buffer and to the statistics.

A small worker first gave 55% of its task memory to the scan and 50% to a part. The statistics then fitted beside neither, and no scan
overlapped an export. The shares are now 32% and 33% at every size. The sorts alone then took 26.7 and 25.8 core-seconds, against 24.4
and 28.7 for the release, so the 5% are spent on that overlap.

## What did not help

| attempt | result |
| --- | --- |
| Non-temporal stores for the scatter | 10-15 ns, against 8-11 with the prefetch |
| Two loops without the prefetch | 17-26 ns |
| Sorted slices, which the release used on slow links | 1.3 fewer bytes for 32-34 ns per record. Removed. |

## Wrong guesses

- **A cached page proves that its bytes exist.** The last page of a truncated file is cached too. The read then failed on the network
  thread, so readers saw an unreachable producer instead of a lost output, and retried forever.
- **`views::filter` into a vector traverses once.** It counts first. An output that became resident between the two traversals
  overflowed the vector.
