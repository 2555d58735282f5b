# The sort's data path

## Problem

The 12 sorts are over half of the nightly batch. The target for one full sort of 100M flows on 16 cores, export
included, is 2.5 s: 400 core-ns per record, of which the workers may use about 200, under caps that sum to a quarter of
the raw data.

All figures are from one 32-vCPU virtual machine (AMD EPYC, AVX-512, 1 MiB of L2 per vCPU) that other work shared. The
cluster ran on 16 pinned vCPUs: 16 workers of 110 MB, 1 thread each. The same single-core kernel varied by up to 1.5x
between runs, so differences below 10% mean nothing.

`sort-avx2.md` later replaced the classifier, and added a radix sort.

## Design

1. **Packed rows.** A flow record is 14 words, or 112 bytes. Less the dataset's lower bounds it is about 420 bits, so a
   row with its position fits one cache line, and one 512-bit comparison orders two records.
2. **One scatter, of indexes only.** The mapper appends rows to a buffer, classifies them into about 2,000 ranges, and at
   a flush gathers each range's rows by index, unpacks them and encodes them with the storage codec.
3. **The reducer never partitions.** It keeps its part's slices encoded (22 bytes per record), and decodes and sorts one
   range at a time.
4. **The local sort** is VQSort on 64-bit entries: the next bits in which the group's rows differ (`pext`), above the
   row's index. Ties are refined recursively, and groups of up to 6 by branch-free ranking.
5. **The merge reuses that sort.** Runs on disk are merged by sorting whatever is not above the smallest last loaded
   row, not through a loser tree, which had measured 48 ns per record at 16 runs and 99 ns at 256.

## Roofline and measurement

Core-ns per record on the workers, from `perf record` of all workers during `sort.json`. The floor is estimated from
single-core probes on the idle machine and the bytes that each stage moves.

| stage | floor (estimate) | first version | now |
| --- | --- | --- | --- |
| pack rows, twice | 6 | 21 | 12.5 |
| classify | 16 | 30 | 18.6 |
| scatter indexes | 2 | 5.5 | 4.4 |
| gather and unpack, twice | 12 | 28 | 18.3 |
| local sort | 17 | 22 | 20 |
| codec, two encodes and two decodes | 22 | 36 | 34 |
| record and chunk checksums | 5 | 6 | 5.7 |
| first touch of anonymous pages | 0 | 46-58 | under 1 |
| page cache, sockets, unlink (22 B shuffled, 18 B of parts) | 35 | about 65 | about 65 |
| **workers, measured as a whole** | **115** | **213-285** | **186-208** |

The client adds 60 ns. Over three sessions, nine runs on warm workers took 2.26, 2.30, 2.32, 2.32, 2.44, 2.44, 2.46,
2.74 and 3.06 s, and the first runs on new workers 2.67 and 2.92 s; other work shared the disk. 250 core-ns over 16
cores would be 1.6 s, which is when the last round ends. The rest is the disk: it writes the 2.3 GB of Parquet at 2.1
GB/s at best, and no part exists before the routing scan ends.

## Each change's own gain

| change | before | after | measured by |
| --- | --- | --- | --- |
| Splitter nodes stored reversed, so that the two comparison masks compare as integers; 10 searches in registers, not 24 on the stack | 30 | 18.6 | profile |
| Pack one row word in registers, without masks; prefetch for writing | 21 | 12.5 | profile |
| Pad 7-word rows to a cache line; unpack each word in one pass; prefetch across slices | 28 | 18.3 | profile |
| Build a digit in one pass over the rows, not one per word | 10.4 | 8.9 | profile |
| Prefetch each range's next line of indexes | 5.7 | 4.4 | profile |
| Page pool (`sort-page-pool.md`) | 46-58 | under 1 | profile |

The first version is commit b8d9e77. Its figures were taken under a higher load than the later ones, which inflates
the first three gains: unchanged kernels were 0-20% slower in that profile.

## Bytes on the wire

One mapper's 4M flows, 2,048 ranges per million-row flush, with the codec's first version:

| slices | key | bytes per record | extra ns |
| --- | --- | --- | --- |
| unsorted | 5-tuple | 20.2 | |
| sorted | 5-tuple | 18.0 | 33 |
| sorted, then zstd level 1 | 5-tuple | 17.3 | 75 |
| unsorted | exporter, time | 22.7 | |
| sorted | exporter, time | 21.6 | 22 |
| sorted, then zstd level 1 | exporter, time | 19.8 | 85 |

I expected unsorted slices to need about 27 bytes, and zstd to be necessary for 24. Both guesses were wrong: a narrow
range already shares its leading key bits and its address family, and bit-packed data leaves zstd 4-8%. So zstd was
measured in a microbenchmark and never entered the engine. Sorting the slices pays when 2.2 bytes on the link take longer
than 35 ns divided among the worker's threads, which holds from 3 threads at 150 MB/s; the planner applies that rule.

The present codec is twice as fast and 9% larger: on the cluster the unsorted shuffle is 22.2 bytes per record for the
5-tuple, and 26.6 for exporter and time.

## Considered and not built

These were rejected on operation counts, not on measurements.

- **Classification on a 64-bit prefix.** About 40% of the flows come from hosts that span several ranges, and 8% share
  the whole key, so ties on any prefix are the common case. A 16-ary tree over single words would take about 70
  operations per flow against 94 for the whole-row tree, but would need a separate pass for deep rows.
- **Columns throughout.** A gather would then cost 14 cache misses per record instead of one.
- **Sorted runs merged by the reducer.** The mapper's sort costs about 35 ns against 19 for classification, and the merge
  costs no less than the reducer's sort.
- **A push shuffle.** Each lost reducer would make every worker scan again. `sort-tuning.md` measures its data path.
