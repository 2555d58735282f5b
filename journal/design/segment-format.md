# Segment format 2 and the scan driver

## Problem

With the data out of the page cache, a job on one `u8` column read 1.00 S from the disk, where S is one stored copy. So did
a job on an empty time range, and the nightly batch read 17 to 34 S. A format 1 frame holds one block, so a column was a
few KB in every 100 KB, and the reader asked for the whole file to be read ahead. Each job family also had its own scan
loop, with its cache-sized passes outside it.

Figures are for flows on an AMD EPYC virtual machine with ext4 and 8 MiB of read-ahead, while other work kept all cores
busy. CPU times varied by about 20% between runs.

## Frames of 4 MiB

| Option | Outcome |
| --- | --- |
| Each column contiguous in the whole segment, with a footer index | Not built. A writer must buffer the segment, 27 MB or more, which a 32 MiB worker that compacts cannot. The index of a wide schema has no small bound either. |
| **Frames of many blocks, word by word, each with its directory** | Chosen. A writer picks the frame size that it can afford. Format 1 is the case of one block per frame, so one parser reads both. |

A frame of 4 MiB is one device request for a full scan, and its directory up to two more. That is under 100 operations a
second at 125 MiB/s. A scan of one narrow column needs about four operations per frame for a thirtieth of the bytes, so on
a disk of 1,000 operations a second it is limited by those, at about 30M records a second.

## Reading

One thread reads, verifies and decodes all 14 words of 20M flows (27 bytes each). Cells are ns per record in three runs.

| Method | Wall | CPU, all threads |
| --- | --- | --- |
| Cached, copied in windows of a few blocks | 15-19 | 15-18 |
| Cold: `POSIX_FADV_WILLNEED` on the frame, then read it | 51-55 | 30-36 |
| Cold: the same on a second thread, one frame ahead | 44-49 | 35-39 |
| **Cold: `O_DIRECT` on a second thread** | **18-23** | **13-14** |

I had expected the page cache to cost a few ns per record. It costs over 20, so a cold direct read takes less CPU time than
even a cached one. Direct reads never warm the cache, though, and a dataset that fits memory should not be read from a slow
disk by every scan. So the start of a scan goes through the page cache, up to a quarter of the available memory, and the rest
is direct. `mincore` tells which frames are cached. A one-byte read with `RWF_NOWAIT`, as before, would itself load the page
that it probes.

## One driver

A scan stage declares its words and filters, and one driver serves all the stages that the scheduler has put together. It
decodes a word once, and evaluates all filters in one graph. It removes the rows that the batch's filter rejects before any
consumer sees the block, so no job family knows of that filter.

Device reads in S, for 20M flows on two workers of 512 MiB, with each segment evicted when it is closed. The report's
`storage_read_bytes` and the kernel's `read_bytes` agreed to three decimals.

| Jobs | Before | After |
| --- | --- | --- |
| Ranks of one `u8` column | 1.00 | 0.031 |
| A sort of the last thirtieth of the time range | 1.01 | 0.052 |
| The 380 statistics | 12.0 | 1.96 |
| All 392 flow jobs | 17.2 | 3.96 |

A sample scan reads 0.016 S. A batch filter of 7,000 prefixes had made the 380 statistics over 40 times as slow. They now take
5.6 s of the workers' CPU time with it, and 12.8 s without.

Frames cost ingest one more copy, through a buffer that exceeds the L2 cache: about 11 ns per record in a profile. At first
each segment also allocated 5 MiB. Reusing the writer took the client's system time for 20M flows from 0.78-0.98 s to
0.68-0.72 s, against 0.64-0.71 s with format 1.

## Smaller segments: tried and not kept

Addresses are half of a stored flow. The sizes below come from encoding 4M flows of `bench.generate` in each way, outside
the engine. Ingest from Parquet takes about 270 ns of client CPU time per record.

| Encoding | Bytes per record | Added ns per record to encode |
| --- | --- | --- |
| As stored | 27.3 | |
| Address dictionaries per block (62% of the rows are distinct) | 25.1 | 27 |
| Per frame (33%) | 21.8 | 41 |
| Per segment of 1M rows (16%) | 19.7 | 109 |
| Flow-key order within a frame | 20.7 | not timed |
| Within 1M rows | 19.1 | not timed |
| Within 4M rows | 18.0 | not timed |

- **Dictionaries.** I had guessed that a block holds a few hundred distinct addresses. It holds 2,500, so filtering or
  hashing once per entry would save less than the lookups cost. A dictionary per frame saves 20% of the bytes, but slows
  ingest by 15%. The batch reads 4 S but writes 8 S, so smaller segments would not shorten it.
- **Flow-key order** saves a third, and would make one of the four full sorts a merge. But every block would span its
  group's whole time range, so a filter on some hours would read all of it. Undo also finds an ingest's records by their
  positions in a segment, and would need an ingest number in every record.
- **Frequent values.** A form with up to 15 frequent values and an escape would take sorted flows from 20.2 to 18.2 bytes.
  Only 1.1 of that is in the narrow columns where AVX2 can match values quickly. It was not built.
