# The kernel's share of a sort, and the disk

## Problem

The 12 nightly sorts of 100M flows used 132 core-s, a third of it in the kernel, and `run` followed by `export` took 5.7 s.

All figures are for 16 workers of 110 MiB on 16 pinned cores of a 32-core virtual machine, on ext4. Other work loaded the other
cores and the same disk. Within one hour the same build needed 9 to 14 s of user time for one sort, and the disk wrote 1.5 to
2.9 GB/s, so only alternating runs and shares of one profile are comparable.

## Roofline

No output exists before the routing scan ends, and the disk then bounds everything. With the scan at 0.65 s and 1.9 GB/s:

| workload | bytes to write | scan, disk and 0.1 s per command | CPU time over 16 cores |
| --- | --- | --- | --- |
| one sort, `run --output` | 2.30 GB | 2.0 s | 1.4 s |
| one sort, `run` then `export` | 2 x 1.74 + 2.30 GB | 3.9 s | 1.7 s |
| 12 sorts, `run --output` | 11.75 GB | 6.9 s | 7.1 s |

So `run` then `export` needs a disk of 2.4 GB/s to finish in 3.3 s. In the whole nightly batch the statistics fill the waits,
and CPU time is what counts.

## CPU time

Core-s of the 12 sorts, from profiles before and after. Each row is one change's own functions.

| change | functions | before | after |
| --- | --- | --- | --- |
| The exporter opens a part's file if it is on the same host | `recvfrom`, `sendfile`, their soft interrupts, `pread` | 12.4 | 5.2 |
| Mappings under 2 MiB are pooled | page faults and `munmap`, less the new `memset` | 6.8 | 3.7 |
| Part files are overwritten instead of created and deleted | `pwrite`, `ftruncate`, and deletion with other unnamed system calls | 15.5 | 13.5 |
| Parquet statistics skip pages by the block's bounds | the searches for extremes | 2.3 | under 0.6 |
| Merging `vpcompressq` and `vpexpandq` | patched encoding and decoding | 7.2 | 5.7 |
| all | | 132 | 114 |

I expected 5 core-s from reused part files. Parts that wait for a slow disk release no file, so many are still new.

Shuffle files are not reused. A socket can still hold pages of a released file, and a chunk's checksum does not name its
attempt, so a paused reader could accept another attempt's chunks. A segment's checksums do name it.

Reducers still fetch through sockets on one host. Opening the other workers' files would save about 6 core-s, but a local
cluster would then no longer exercise the path that real machines use.

## Dirty pages

With less CPU time per part, the 12 sorts became slower: 11.3, 13.7 and 14.1 s, against 5.3, 13.3 and 7.0 s before. Each slow run
wrote 20-22 GB instead of 11.8. Up to 14 GB of parts could wait for the exporter, and each sort keeps its shuffle files until its
last part is exported. Past the background threshold for dirty pages, 7-11 GB here, the kernel wrote those files to the disk.
That slowed the export, so still more parts waited.

| open groups | limit on waiting parts | 12 sorts: s, GB written | nightly batch, two runs: s | idle core-s | GB written |
| --- | --- | --- | --- | --- | --- |
| 2 | 14 GB (before) | 13.6, 17.9 | 13.3, 11.5 | 25, 20 | 17.3, 17.4 |
| 1 | 14 GB; 3 GB in the batch | 9.0, 11.8 | 12.9, 12.9 | 26, 21 | 11.9, 12.2 |
| 1 | 1.5 GB | 8.6, 11.8 | 13.3, 13.1 | 35, 20 | 11.8, 14.6 |
| **2** | **1 GB** | **8.3, 11.8** | **11.8, 12.1** | **16, 14** | **11.8, 12.2** |

The run of 11.5 s had a faster host, and used 10% less CPU time than the others. On one host the limit is now 1/128 of its
memory. When the limit holds the sorts back, the other jobs take the cores. The three shuffles that can still exist at once take
7 GB, so a host with less than about 80 GB available still writes some of them.

## Stored output

Each stored part waited for four fsyncs in sequence, in the only task that fitted its worker's memory. The third copies then
took 40% of the disk from the export.

| build | `run`, s | `export`, s | written during the export |
| --- | --- | --- | --- |
| before | 3.83 | 2.38 | 3.9 GB |
| two part tasks per thread, local writeback during the copy, third copies throttled, direct reads | 3.09-3.28 | 1.84-1.89 | 2.8 GB |

The first two changes were measured only together. Syncing both copies in parallel then took `run` from 1.67-1.77 s to
1.61-1.74 s, at a time when the machine was much faster.

## All changes together

Consecutive runs of commit 4ca46ed, between disk probes of 1.3 and 2.4 GB/s. Checksums equalled those of the earlier builds.

| workload | wall s | core-s | target |
| --- | --- | --- | --- |
| one sort, `run --output` | 1.90, 1.92, 2.29, 2.24 | 18-21 | 2.4: met |
| one sort, `run` then `export` | 3.65, 3.67, 4.37 | 23-26 | 3.3: **missed** |
| 12 sorts | 8.63, 8.62, 8.05 | 100-106 | |

Three alternating pairs, before the limit on waiting parts, separate the changes from the machine:

| workload | before, s | after, s |
| --- | --- | --- |
| one sort, `run --output` | 1.54, 1.96, 2.15 | 1.51, 2.09, 2.20 |
| one sort, `run` then `export` | 3.20, 5.44, 4.39 | 3.32, 3.53, 4.21 |

So the single sort uses 11-14% less CPU time but is no faster: the disk bounds it. It took 2.8-3.0 s while the disk was slowest.

## What did not help

Disk probes: 32 threads write 12 MiB files with `O_DIRECT`, four alternating runs each.

| variant | GB/s |
| --- | --- |
| one fsync per file, as the exporter does | 1.70-2.22 |
| no fsync | 1.68-2.43 |
| `fallocate` first | 1.84-2.00 |
| fsyncs delayed to common 80 ms ticks | 1.63-1.71 |

Kernels, in a microbenchmark of 16 threads that each route 6M records into 2,112 ranges. Cells are ns per record.

| attempt | stage | 5-tuple | exporter, time | two `u64` |
| --- | --- | --- | --- | --- |
| A trie of 17-way nodes, one vector comparison per step (dae3cb7) | pack and classify | 27.8 to 27.2 | 15.5 to 20.5 | 11.9 to 16.4 |
| The same without scattered stores in the loop | pack and classify | 27.8 to 25.4 | | 11.9 to 14.3 |
| A table on the leading bits (f7d75e2) | pack and classify | | 17.5 to 15.2 | 12.2 to 10.1 |
| Prefetch a whole slice before gathering it | gather | 12.5 to 10.5, and 1.4 more elsewhere | | 11.0 to 10.9 |
| Order each 256 KiB of rows by range, so that the gather reads streams | the whole sort | 104 to 106 | | 43 to 42 |

I had estimated 1.1 ns per step of the trie, and measured 3. Each step passes from a vector comparison through a mask register
to a load, and few such chains overlap. The table works, but 2% on some keys does not pay for a third kind of search.

Entropy coding of Parquet pages was not built. By the columns' distributions it would save about 3 of 23 bytes for 12 ns, which
shortens a sort that waits for the disk and lengthens the nightly batch, which does not.
