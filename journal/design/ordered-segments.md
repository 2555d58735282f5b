# Ordered segments (format 3)

## Problem

Segments held flows in their order of arrival. So a sort by flow key had to write all of them to scratch, a flow took 27.5 bytes, and a
lookup of one address read 100% of the dataset. `segment-format.md` had rejected an order for two reasons: time filters would stop
pruning, and undo finds an ingest's rows by position.

Figures are from `python -m bench.lookups`: 32M flows of one day on 4 workers, with evicted files and checked answers. The host was
overloaded by other work, so only bytes and CPU times are given.

| Bytes, and share of the dataset | 0.3.1 | Order, index and filters | With the [compact encoding](compact-encoding.md) |
| --- | --- | --- | --- |
| Stored per flow | 27.52 | 21.96 | 17.86-17.91 (two seeds) |
| A filter of one hour | 126 MB | 36 MB | 29 MB |
| Of an hour that straddles two | 128 MB | 74 MB | 54-60 MB |
| Of 15 minutes | 90 MB | 35 MB | 28 MB |
| The 20 flows of a source: IPv4, IPv6 | 100% | 0.8%, 1.3% | 0.8-0.9%, 1.2% |
| The 20 flows of a destination | 100% | 1.9%, 1.6% | 1.4-1.6%, 1.4-1.5% |
| Ingest, CPU ns per flow of client and workers | 290-390 | 590 (one run) | 520-610; up to 690 beside a test run |

A lookup reads about 120 KB for each block with a match, so on 4M flows the same lookups read 4-6%. Of the real backbone capture, 30,000 flows
take 16.9 bytes each, against 22.2 in 0.3.1 and 20.0 with `--sort-key none`.

The client's profile is flat. By symbol, the row sort and its copies take about 17%, the compact encoder 12%, the value filters 6% and new pages 4%.
At 600 ns, eight cores ingest 13M flows a second. That is a calculation, since no idle machine was available.

## The nightly batch on ordered segments

With 12M flows on two workers, all 392 flow jobs gave the results of 0.3.1 on its segments, on ordered ones and on half of each. Ordered segments
took the workers' CPU time per flow from 694-709 to 545-562 ns for the statistics, and from 936-969 to 756-775 ns for the sorts, without key windows.

But the statistics wrote 25.3 bytes of scratch per flow instead of 9.0. A net table that fills with rare keys is bypassed for a while, and keeps its keys.
In arrival order the hot key is always among those. In an ordered run it arrives all at once, and was sent row by row. A bypass now ends when
half of a block's rows repeat their predecessor's key, which gives 9.05 bytes.

## Runs and time

A segment keeps its size, which placement depends on, and is a list of sorted runs. Each run has one *time bucket*.

| Option | Outcome |
| --- | --- |
| One run per segment, from one thread's rows | Not built. Threads take turns at row groups, so a segment of 400,000 rows has pieces from different hours, and the retractions widen it by two more. |
| One run per hour of each row | Not built. Input in no time order, over 30 days, gives 720 runs per segment. |
| **A bucket per arriving block, in a pool that all threads share** | Chosen. A dense hour gets its own bucket. The rest of the block goes into a bucket of its own span, so it prunes about as well as before. A full bucket becomes a segment, and the idle ones are combined. |

An hour of this data had cost three hours of bytes, because every block had a retraction from two hours earlier. That margin also covers a
filter that straddles two hours. On data without late rows, such a filter reads two hours of 18 bytes instead of one of 27.5, and a filter of
15 minutes reads its whole hour, unless the ingests themselves are shorter.

At first a frame ended with its run. With 4,000 flows an hour every frame then had one block, as in format 1, and a job on one `u8` column
read 24% of the dataset, against the test's limit of 15%. Now the directory has each block's row count, and a frame holds any number of runs.

## Undo

Concatenating small segments would keep the positions, but a site with small files would have runs of a few thousand rows, which no key
window can read cheaply. So a merge sorts across ingests and stores each row's ingest sequence as one more word. That costs about
log2(ingests) bits per row, only in merged segments, and no job reads it unless it selects by ingest.

## Key windows: rows or columns

A window of a run is a matrix row and a narrow scan is a matrix column, so one of them reads scattered extents. These are calculations for
a run of 400,000 flows (7 MB) and 23 windows; only the last design was built.

| Layout | Reads per run and window | Excess bytes | Job on one narrow column |
| --- | --- | --- | --- |
| Blocks of 1,024 rows, one after another | 2 | 10% | A 4 KiB page of every 17 KB, 400 reads per run |
| Four groups of columns, each block by block | 5 | 15% | A quarter of all bytes |
| Columns contiguous in frames of 4 MiB | 15 | 45%: a block, a page per column, the index and a directory | 3%, in 2 reads per column |
| **The same, with a boundary cache** | 12, issued together | Under 10% in the unit test | The same |

I had expected the boundary block to be the only excess. The device's page at each end of each column is nearly as much, so smaller blocks
would not have helped. The cache keeps exactly the shared bytes, about 120 KB per run, or 3.6 GB for 30,000 runs.

The price is the number of reads. With runs of 1M rows, 35 windows of 3e13 flows take about 15 million reads per machine, which is 750 s at 20,000
a second, against 255 s for the bytes. So the largest segment now has 2M rows, which halves the reads and the cache. The ingest client sorts five
segments at once, at 70 bytes per row, and so peaks at up to 1 GB with those. Reading each narrow column ahead to 32 KB would save another
quarter of the reads, by calculation, but nearly double the cache, and so shrink the windows. It was not built.

## Lookups

A rare destination's 20 flows lie in up to 20 of 160 frames, and its column is a quarter of the bytes. So a filter per frame or segment leaves
3% to read, and the filter must name blocks. One Bloom filter per block would take one read per block. Here the value alone selects a page of 1 KiB,
and the pair of value and block selects the bits in it, so one read answers for about 50 blocks.

Sources need only the piece, since the bounds find the block. Without any filter, each run would cost a directory and a block's source
column, which is over 2% of a run of 50,000 rows.

Reading a filter's columns first turns one request per frame into twelve per matching block. It is therefore adaptive: it applies while under
1/16 of the blocks match, the break-even point of a disk with 1,000 operations and 125 MB a second.
