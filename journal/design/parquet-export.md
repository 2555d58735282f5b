# Parquet export

## Problem

A sort of flows, export included, has about 400 core-ns per record. Output may take 33 bytes per record, and DuckDB, Arrow
and Spark must read it. Arrow's writer alone would use half of the time.

Figures are for one core of an AMD EPYC virtual machine with AVX-512 at 2.75 GHz, while other work ran. The input is
1.3M rows, in runs of 65,536, from 20M sorted flows. Repeated timings differed by up to 25%.

## Encoders

Cells are ns and bytes per record. Arrow's rows cover only encoding, with statistics, into a sink that discards its input.
The last three rows also include copying, verifying and decoding the segment, writing the file and fsync.

| Encoder | By flow key | By time |
| --- | --- | --- |
| Arrow: dictionary, Snappy | 357, 24.5 | 395, 29.1 |
| Arrow: plain, Snappy | 155, 29.4 | 185, 36.5 |
| Arrow: delta integers, Snappy addresses | 180, 23.3 | 174, 29.1 |
| Arrow: delta integers, delta-byte-array addresses | 201, 22.0 | 192, 34.5 |
| Arrow: plain, uncompressed | 43, 84.0 | 51, 84.0 |
| Own: vector delta, scalar Snappy elements for addresses | 32-34, 23.9 | 40-44, 30.0 |
| Own: vector matching of addresses | 28-33, 23.9 | 30-35, 30.2 |
| **Own: also a dictionary for `u8` and the sign** | **36, 22.9** | **40, 29.2** |

The last row is one run at another time; its extra time is within the noise between runs and was not isolated.

- **Delta pages** reuse the word codec's packing kernel.
- **Addresses** are written directly as Snappy elements: a copy of an equal earlier address, found by one hash lookup, or
  a copy of a prefix plus a literal. The scalar loop had no unpredictable branch but took 57 instructions per row, where I
  had guessed 25. The vector form compares with the previous row and the first IPv4 row instead of keeping a second hash
  table, which costs 0.2 bytes.
- **Delta-byte-array** compares only with the previous row, so interleaved IPv4 and IPv6 exceed the size limit.
- **Dictionaries for wider columns** were not built. `packets` and `dst_port` have thousands of values per row group, and
  the rare ones set the index width.
- **Statistics** take about 6% of the time, and stay.
- **Page headers** are written directly, since each block is a page. libparquet writes the footer.

Bytes per record by sort key: flow key 22.9, destination and time 23.0, service 23.2, source and time 23.4, duration 26.8,
bytes 27.1, exporter and time 27.2, time 29.2. Unsorted records take 32.5.

DuckDB 1.5.1, pyarrow 25 and both Parquet readers of Spark 4.1.2 returned the same values for every type, on data with
differences that overflow 32 and 64 bits.

## AVX2

The figures above are for AVX-512. With only AVX2 targets, on a Zen 5, exporting 100M flows took 4.3-5.0 s of user time, a fifth
of the whole sort. Cells are ns per flow, from one profile each of `run --output` on 16 cores. The last row includes faster
unpacking in the word codec.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Delta pages, 7 columns | 12.5 | 5.4 | 32-bit lanes if a column or its block's range fits them, and packing without a branch on the width |
| Dictionary pages, 3 columns | 6.3 | 2.2 | A lookup without a branch, then a vector check for missing entries |
| Addresses, 2 columns | 11.4 | 7.4, and about 2 in files that keep Snappy | Zstandard frames, below |
| Statistics | 3.4 | under 1 | Taken from the dictionary; constant leading words are skipped |
| User time of the client, three alternating runs | 44-50 | 24-28 | |

### Addresses as suffixes

A Snappy copy and literal cost 4 bytes of tags, while a sorted IPv4 address differs from its predecessor in 2 or 3 bytes.

| Encoding of `ip` | MiB of 10M flows by flow key | ns per flow, on a loaded core | Outcome |
| --- | --- | --- | --- |
| Snappy elements | 232.5 | 15-19 | Kept for unordered columns |
| `DELTA_BYTE_ARRAY` (ba0d6bc) | 209.0 | 9 | Removed: DuckDB, Arrow and Spark read it, but Polars 1.44 does not for this type |
| Zstandard frames of `PLAIN` pages, every row compared | 204.0 | 21 | |
| **The same, with repeated rows removed by a vector pass** | **204.0** | **12** | Chosen |

The frames have raw literals, one match distance and fixed entropy tables, so a row costs two table steps. I expected them to be
larger than `DELTA_BYTE_ARRAY`, but that encoding stores each length twice, as a prefix and a suffix. libzstd's sequence interface
was not measured: it is experimental. Polars 1.44, DuckDB 1.1.3 and Spark 4.1.2 computed the same hashes of the old and new files.

A column's codec is chosen by its first page in each file. The full sort's output fell from 2.30 to 2.03 GB. Of the 12 nightly
sorts, on 4M flows, seven became 4-15% smaller and five kept their size.

## Other shapes

Encoding, writing and fsync of synthetic blocks:

| Shape | Raw bytes | Output bytes | ns per raw byte |
| --- | --- | --- | --- |
| two `u64` | 17 | 8.4 | 0.41 |
| 100 `u32` | 401 | 237 | 0.59 |
| two IPv6 addresses with a common prefix | 33 | 14.9 | 0.61 |
| 50 distinct short strings | 17 | 2.7 | 1.0 |
| URLs and a `u64` | 73 | 21.4 | 1.1 |
| two `f64` | 17 | 12.7 | 1.6 |
| 100-byte records with repetitive filler | 101 | 44.6 | 1.7 |
| the same, raw format | 101 | 100 | 0.29 |

These columns use the Snappy library. After a page that shrinks by less than a third, the next 15 are stored as literals.
That took `f64` from 2.9 to 1.6 ns per byte, for 17% more output. CSV takes 250 ns per flow and was not tuned.

## The disk is the limit

With encoding this cheap, exporting 20M flows on 16 cores took 0.6 s of wall time but only 0.1 s of CPU time per core.
I had assumed 7 GB/s from an earlier probe. With 32 threads writing and fsyncing 8 MiB files:

| Method | GB/s | CPU s per GiB |
| --- | --- | --- |
| Page cache | 1.4-1.9 | 0.8-4.9 |
| `O_DIRECT` from 4 KiB pages | 0.9-1.4 | 0.4-0.5 |
| **`O_DIRECT` from one 2 MiB huge page** | **1.7-2.2** | **0.3** |
| the same with `fallocate` | 2.0-2.2 | 0.2-0.3 |
| the same without fsync | 2.2 | 0.2 |

The first direct version was slower than the page cache, presumably because each request had hundreds of segments. The
huge-page buffer took the export from 0.49-0.62 s to 0.40-0.47 s in four alternating runs. Larger writes and fewer threads
did not help. `fallocate` needs the size in advance and was left out. The page cache's cost varies with whether the
hypervisor has to supply fresh memory.

So on this machine 100M flows need 1.1 s of disk time, and only fewer bytes or an earlier first part shorten that.

## End to end

`tercet export` of 20M stored flows from 16 workers, on 16 cores, in three runs: 0.33-0.37 s of wall time, 23.1 bytes per
record, a peak of 293 MiB, and 1.26-1.29 s of client CPU time. Less 0.06 s of start-up, that is 61 ns per record. It
includes receiving the parts and the first touch of 32 threads' buffers, and excludes the workers' sending.
