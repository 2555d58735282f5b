# Tuning the nightly sorts

## Problem

Only the 5-tuple sort had been profiled (`sort-design.md`). The other keys, `net` and the filtered sorts turned out to
have the same profile: 32-46% kernel, then classification, gathering and packing. So every change below applies to all.

Unless stated, figures are `perf record` samples of 3 workers of 110 MB that sort 20M flows, as core-ns per record, with
scratch files on ext4. Other work overloaded the machine, and repeated runs differed by up to 20%.

## Aligned writes

The page cache allocates a folio no larger than the alignment of a write allows. Parts were written in pieces of about
70 KB and shuffle files in pieces of about 200 KB, at arbitrary offsets. CPU ns per byte to write and delete a file:

| writes | 10 MiB file | 128 MiB file |
| --- | --- | --- |
| 73,001 bytes | 1.06 | 0.64 |
| 200,001 bytes | 0.75 | 0.48 |
| 128 KiB (chosen for shuffle files) | 0.49 | 0.35 |
| 256 KiB (chosen for segments and parts) | 0.45 | 0.34 |
| 256 KiB after `fallocate` of the whole file | 0.24 | 0.27 |
| 256 KiB, overwriting a cached file | 0.07 | 0.18 |

| kernel time | 5-tuple | exporter, time | `net` | 8 filtered sorts |
| --- | --- | --- | --- | --- |
| before | 51 | 83 | 48 | 65 |
| with `WriteBuffer` | 40 | 48 | 37 | 49 |

Two options stayed in the microbenchmark. A file's size is not known in advance, and `fallocate` in 4 MiB steps gained
only 0-0.08 ns per byte. Reusing files would gain up to 10 ns per record, but `sendfile` may still refer to their pages,
and a file that stays dirty for 30 s is written to the disk.

## Classification by a prefix

A splitter keeps only the bits that separate it from its predecessor, so with many keys nearly all splitters end within
a few words. The tree is now searched on those words with scalar subtractions. A row that lands after a longer splitter
is searched again as a whole.

| words compared | 1 | 2 | 3 | 4 | whole row (AVX-512) |
| --- | --- | --- | --- | --- | --- |
| ns per record, exporter and time | 5.6 | 12.9 | 12.2 | 15.5 | 15.3 |

I expected 4 words to cost 65% of the whole row and so to serve the 5-tuple. That made it slower, 20.5 ns against 15.6,
so the limit is 3 words and the 5-tuple gains nothing. The `net` sort fell from 14.4 to 11.1.

## Gathering and packing

| attempt | result |
| --- | --- |
| Pack into L1, then copy to the buffer with non-temporal stores | Packing 10.2-13.1 ns before, 10.1-13.2 after. Reverted. |
| Load half a vector for rows of up to 4 words, and prefetch both cache lines of an unaligned row | 22% of a 17-byte record's profile before, 14-18% after. Kept. |

## Submitting before loading Arrow

`run --output` spent its first 70 ms in the dynamic loader with the cluster idle. It now submits first.

## All changes together

16 workers of 110 MB on 16 pinned cores, 20M records, output to tmpfs, old and new builds alternating, warm workers:

| batch | wall s before | after | worker core-s before | after |
| --- | --- | --- | --- | --- |
| 5-tuple | 0.58-0.67 | 0.52-0.56 | 4.0-4.4 | 3.7-3.9 |
| 12 nightly sorts | 2.28-2.39 | 1.99-2.23 | 20.7-22.7 | 19.2-20.7 |
| two random `u64` columns | 0.38-0.55 | 0.31-0.35 | 2.5-2.8 | 1.9-2.1 |

DuckDB sorts the last in 0.64-0.70 s, so the ratio is 2.0. Per input byte it costs 2.5 times as much as the 5-tuple,
against a goal of 1.5. Random words do not compress, so it shuffles 0.87 bytes per input byte where flows shuffle 0.31,
and classification and sorting cost the same per row whatever its width.

## Time per record

The 5-tuple sort of `tercet generate` flows on the same cluster, in two series:

| records | runs | wall ns per record | worker core-ns per record |
| --- | --- | --- | --- |
| 15M | 7 | 27-30 | 167-200 |
| 150M | 7 | 18-22 | 171-222 |

The medians fall by 36% in wall time, where fixed costs dominate the small sort, and grow by 3% in CPU time.

## Slow links

The failpoint `sort.force_slow_link` selects sorted slices on one host. Shuffled bytes per flow:

| key | unsorted | sorted by the whole row | sorted from the second word |
| --- | --- | --- | --- |
| 5-tuple | 21.8 | 19.7 | not chosen |
| destination, time | 21.6 | 19.7 | 19.9, not chosen |
| exporter, time | 26.6 | 25.5 | 22.6 |
| time (filtered) | 23.0 | 21.9 | 19.2 |
| duration, bytes (filtered) | 25.1 | 24.7 | 25.4 |

The reducer sorts again, so a slice's order matters only to the codec. A short key is nearly constant within a range,
and ordering by the addresses after it groups the two address families. Keys of one word are therefore skipped, which
costs the last key 3%. With 16 workers, exporter and time takes 23.7 bytes, and the 5-tuple 20.1.

## Pull against push

**No push shuffle was built into the engine**, so the two were not compared on a cluster or under failures. A throwaway
microbenchmark ran only their data paths: 144 MB in 128 KiB pieces over one loopback connection.

| path | CPU ns per byte, median of 5 |
| --- | --- |
| pull: write a file, `sendfile`, receive, delete | 1.61 |
| push to memory: send, receive | 1.00 |
| push to disk: send, receive, write a file, read it, delete | 1.60 |

At 22 bytes per flow, push could save 13 core-ns of about 250, and only if the reducers held the whole shuffle in memory.
Caps of a quarter of the raw data (1.8 GB for 100M flows) are below the shuffle's 2.2 GB, and on disk it saves nothing.
Push would also overlap the transfer with the scan. That matters on a slow link; `shuffle-design.md` has that later comparison.
