# Sketches in one pass over the data

## Problem

The 260 f2, distinct and heavy-hitter jobs of the nightly batch made 5 passes over the dataset in each round, so that a pass's
tables stayed in the third-level cache. At 3e13 records the planner gave round 1 alone 32 passes. Beyond memory, each pass reads
the disk. A round had to become one scan, and the goal was also 2.5 times less CPU than commit fa6439a.

**One scan per round was reached. The CPU goal was missed: the gain is about 1.15 times with AVX-512.** With the AVX2 kernels forced,
the 380 flow statistics took 670, 732 and 766 ns, against 736, 776 and 784.

Figures are the workers' CPU ns per record, on 25M flows and 4 workers of 110 MiB. The host was a Zen 5 virtual machine at a load
average of 8 to 80, where identical runs differed by 10%. The two builds therefore ran at the same time. A figure is one run, and
a profile adds about a tenth. All 260 results equalled those of fa6439a in every comparison. The first two designs were measured
on the flows of `tercet generate`, and the later changes on those of `bench.generate`.

## Roofline

Microbenchmarks under the same load gave these prices. They are two to four times those in [statistics-scan.md](statistics-scan.md).

| Operation | ns | Per record, both rounds | Floor, ns |
| --- | --- | --- | --- |
| Cipher block | 0.45 | 56 | 25 |
| Counter update in the second-level cache | 0.6 | 30 | 18 |
| Net table probe in that cache | 2.2 | 26 | 57 |
| Rejection table lookup | 0.5 | 23 | 12 |
| Update of a prefetched line in main memory (2.8 ns in the third-level cache) | 8 | about 12 (estimate) | 96 |
| Reading, decoding, filters, row lists and reducers, from the profile | | | about 120 |

The floor of these algorithms is thus about 330 ns, against 480 to 510 for fa6439a. A gain of 2.5 needs other estimators, which
would change the results for a given seed.

## Designs

All tables of a round take 33 to 45 MB per thread, so one pass must avoid main memory in some other way.

| Design | ns | fa6439a beside it |
| --- | --- | --- |
| Every block goes to every table at once | 707 | 495 |
| Windows of decoded blocks, with passes inside: 1.2, 2.5, 6 and 14 MB | 718, 620, 682 to 726, 710 to 716 | 495 |
| Windows of 8 MB with addresses packed to 7 bytes (commit 105b39e) | 696 | 490 |
| A log of counter updates, and vector sums for hot keys (commit b3648a8) | 520 | 512 |
| The same in scans of 11 MB of tables; of 6 MB | 628; 844 | 489; 504 |
| **The log without those sums, and with overlapped prefetches** | **416** | 484 |

Except in the fourth and last rows, the new build ran under the profiler and the old one did not.

A window loses because every pass reads its columns from main memory. Hashing took 60 ns without a window and 151 with one of 6 MB.
Packing moved that cost to unpacking, 82 ns. The log instead hashes a block while it is in cache, and stores 2 to 6 bytes for each
counter update. Net tables are updated at once, because their updates would take 24 bytes each.

## Changes

| Change | Its own symbols, ns |
| --- | --- |
| Count-Min rows take a threshold sample, instead of every record | 3.6 updates per record instead of about 35; summing the total weight adds 7 ns |
| A log of 6 MB; of 14 MB; loading a table before its updates, instead of prefetching it | Counters 206 without a log, then 94; 66; 52 |
| A key's MAC continues from that of its prefix | 56 cipher blocks instead of 74, but only 60 to 55: the loop waits for its loads and stores |
| Rejection tables of 2^14 entries, prefetched before the keys are hashed | 24 to 13 for the earlier prefetch |
| One table's slots are prefetched while the previous table is updated | 105 to 95 |
| Net tables with many records per slot stay sparse | Probes past the first slot 35 to 22 |
| With AVX2, sparse bitmaps are listed through a queue of groups, without a branch on their bits | 36 to 23 |
| Tables of any size, with two first slots per key | 162 to 150, but a probe takes 2.7 ns instead of 2.2. Removed. |
| Vector sums for the keys that have over 4% of a block | Half of the probes vanished, their time did not change, and the sums cost 25. Removed. |

Wrong guesses:

- Combining repeated keys was expected to be the main gain. A probe for a hot key hits the first-level cache and is almost free.
  The time goes to the first access to each cache line in a block, which no combining within a block avoids.
- A dictionary of addresses was expected to save hashing. A cipher block costs what a gather does, 0.5 ns, so it was not built.
- One table of keys for all the jobs with that key was calculated, and not built. It needs 8 probes and 12.5 additions per record
  where separate tables need 12.5 probes, which is the same time. Its smaller footprint might gain a tenth in all.
- The inserted weight was expected to suffice for the sampling threshold. But one huge record that is later retracted makes the
  sample useless, and round 2 a full shuffle. A spare round now samples again, by the net weight.

The candidates of heavy hitters were removed. They served only batches of one or two jobs, and a sampled first round is cheap.

## Exact answers

An exact distinct count identified a key by 63 bits, and two known addresses counted as one with confidence 1. Pilots and exact
counts now use 126 bits, which raised the pilots' traffic from 3.3 to 6.1 MB. A key of at most 64 bits is instead netted by an
invertible function of itself, in 9 bytes per entry instead of 17. F2 at `epsilon` 0.005 on the 10M records of `bench.orders` then
sent 89 MB instead of 169, and took 0.63 CPU-s instead of 0.84.

## From 16 to 250 machines

The real plan and tasks ran in one process on generated flows, 10M for each machine of 2 threads. Round 1 covered all machines, and
round 2 four of them.

| F2's partials per machine, MB | 16 machines | 250 machines |
| --- | --- | --- |
| Round 1 | 7.7 | 7.8 |
| Round 2 | 8.6 | 10.0 |

So the payload grows by 9%. The threefold growth that fa6439a showed on real machines was not reproduced, since that build was not run
in this way, and its cause is not known. Two costs did grow with the cluster. A row's reducer buffered the partials of all producers, and
beyond 64 MiB spilled them; it now adds them on arrival. And totals went to every slice of a row, but now only to the first.

On real machines, at commit be781aa, the whole nightly batch sent 11% more bytes per machine on 250 than on 16. Its workers' CPU time per
machine still rose from 18.8 to 28.4 s. The statistics' share of that was not measured.

## Small workers with several threads

Each scan thread has its own copy of a round's tables, and a scan took at most 65% of the task memory. A worker of 128 MiB with 2
threads thus had 30 MB per thread. At 40M flows per worker, the nightly tables take 33 MB in round 1 and 75 MB in round 2, so the
rounds took 2 and 3 scans. Partition buffers of at most 8 KiB reduce round 2 to 58 MB. Dense net tables reduce it to 42 MB with
buffers of 2 KiB, and to 41 MB with 512 bytes.

If a round needs several scans and the dataset exceeds the sum of the workers' caps, the planner now tries those sizes within 90% of
the task memory, and then fewer threads. It takes the first packing with the fewest scans. Caps below 128 MiB keep their plans, as
do caps of 256 MiB or more per scan thread.

Each figure is one run on 2 workers, in stored copies: the processes' `rchar`, less the scratch reads. The data was in the page cache.
The statistics' results were identical in all runs on a dataset.

| Cap, threads | Flows | 380 statistics before | After | Whole batch before | After |
| --- | --- | --- | --- | --- | --- |
| 128 MiB, 2 | 80M | 4.5 | 2.9 | | |
| 128 MiB, 2 | 30M | | | 5.9 | 5.9 |
| 128 MiB, 8 | 30M | | 2.9 | 16.2 | 7.2 |
| 256 MiB, 16 | 30M | | 3.0 | | 7.5 |

After the change, every sketch round was one scan. For 16 workers and 640M flows, `tercet plan` estimates 2.0 copies for the
statistics from 128 MiB to 1 GiB and from 1 to 16 threads, but it sizes only round 1. That cluster was not run.

**With 8 and 16 threads, the whole batch still misses the goal of 6 copies.** The scheduler shares a scan only among stages with
equal thread counts whose memory fits together, so the four sort scans, the two sketch scans and the quantiles ran separately.
