# Dictionaries and Huffman codes in Parquet exports

## Problem

The warm batch was to become 1.4 times as fast as that of 0.3.1, and to move at most 300 disk bytes per flow instead of 320.
On an idle AMD EPYC machine with AVX2 (100M flows, 16 cores), it took 17.8-28.2 s against 14.5-18.7 s, for 199-225 CPU s against 178-219.
The profile was flat, as in [sketch-key-runs.md](sketch-key-runs.md). But the cores were 60-80% idle for 6 s, while 10.9 GB of exports
waited for a disk that wrote 1.5 GB/s at first and 0.4 GB/s later. The roofline is the larger of 12.5 s of CPU time and that disk's time.

## Options

Bytes per row of the nightly sorts of 24M flows. Times are CPU ns per row on a Zen 5 host with a load average of 100-150 on 32 cores.

| Encoding | Bytes | Added ns |
| --- | --- | --- |
| Deltas, and Snappy or suffixes for addresses (0.3.1) | 22.7 | |
| Arrow with dictionaries and Zstandard level 1, on the four full sorts | 17.4-19.5 | Not timed; see [parquet-export.md](parquet-export.md) |
| **A dictionary per row group, whose indexes are whole bytes in a Huffman code** | **18.0** | 14-28 |
| Instead, the compact encoding for shuffle slices of 768 rows | 3.7 fewer, written and read | 55 |

Addresses give 2.4 of the 4.7 bytes, `dst_port` 0.75, `duration_ms` 0.5, `packets` 0.4, and the Huffman code of the three byte columns 0.35.
The compact slices were only measured. The simulated night's CPUs and disks are level, so they would not shorten it.

In a microbenchmark, 1, 2 and 4 MiB of dictionaries gave 19.7, 17.6 and 17.3 bytes instead of 21.4. So a file gets 1.5 to 4 MiB, or none.
The reducer emits each block's new entries as Zstandard blocks, which the exporter joins into one frame without decoding them.
A full dictionary ends a large row group. In a small one, the column's pages fall back to their former encoding.

## The lookup

| Design | ns per row, integers and addresses | Outcome |
| --- | --- | --- |
| One scalar loop hashes, probes and appends the misses | 27 and 29, in the batch | Replaced before its commit |
| Separate short loops, vector hashes, and a slot of its own for each small integer | 11 and 19 | |
| The same, with prefetches of slots and values | No change in the microbenchmark | Removed |
| **The same, with vector comparisons** | **11 and 16** | |

I first blamed a disabled speculative store bypass, and a probe of scattered stores refuted that. Running each loop twice showed the cause:
the second pass took a fifth of the time. The tables take 3 MiB, and the shared third-level cache of that host keeps little of them.
Joining four Huffman codes in AVX-512 vectors took that encoder from 7 to 4 ns per row.

The first estimate of new entries counted values that occur once. It chose dictionaries for sorted addresses, which grew from 0.45 to 0.67
bytes. It now counts values with one run.

## Other changes

| Change | Its own effect |
| --- | --- |
| A router packs and classifies whole batches, and the last tile overlaps its predecessor | `pack_rows` 71 to 42-45 ns per flow, `find_ranges` 42 to 36-41 |
| The page pool resizes a mapping of a similar size, and keeps the tails of large arrays | The workers' page faults: 350,000 to 190,000-260,000 per batch |
| CSV is formatted column by column, and index pages are unpacked in vectors | The client's user time: 131 ns per row, against 205-231 in 0.3.1 and 272 with dictionaries alone |

## Result

These runs had dictionaries in every sort. Both builds ran at the same time on the loaded host, with 4 workers of 110 MiB. Their results and sort checksums were equal.

| Manifest | Exported MB | 0.3.1 | CPU s | 0.3.1 |
| --- | --- | --- | --- | --- |
| Nightly | 2,080 | 2,620 | 40.1, 43.6, 41.3 | 34.5, 35.7, 36.8 |
| Holdout | 2,214 | 2,742 | 44.8, 47.7 | 38.6, 42.8 |

Before these changes, the nightly batch took 6-9% more CPU time than 0.3.1, mostly in etcd and the leader. It now takes 12-22% more.
**So a batch that is limited by its CPUs is slower, and the target of 1.4 times is missed.** A saved byte costs 3-6 ns, which pays where
the disk writes less than about 170-330 MB/s per core.

An idle machine confirmed that on 100M flows. This time its disk kept writing 1.1-2.3 GB/s.

| Manifest | Wall s | 0.3.1 | CPU s | 0.3.1 | Exported GB | 0.3.1 |
| --- | --- | --- | --- | --- | --- | --- |
| Nightly | 15.9, 14.2, 14.7, 13.8 | 18.0, 11.9, 13.4, 12.2 | 205-235 | 177-218 | 8.81 | 10.89 |
| Holdout | 14.4, 13.8 | 13.3, 12.4 | 211-214 | 186-202 | 9.33 | 11.28 |

The lookups and the Huffman code took 16 of 205 CPU s. So a streamed sort now uses dictionaries only if its output per machine exceeds
1/16 of a machine's memory. That rule was not timed, and neither was the cold benchmark.

With dictionaries, `bench.disk` on 24M flows and workers of 96 MiB, which used no key windows, counted 434 bytes per flow, of which
89 were exported. Its answers matched the oracle. With windows the total would be about 300 by subtraction, and 320 without dictionaries.

Arrow 25, Polars 1.44, DuckDB 1.1.3, fastparquet 2025.12 and both readers of Spark 4.1.2 returned the same values.

## What remains

- The sketches run for 3.4 s after the last sort, while the disk idles. Their scan needs nearly all of a worker of 110 MiB.
- About 55% of a part's time is under the lock that orders its output, so a part gains little from more than two threads.
