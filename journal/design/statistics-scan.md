# The statistics scan: cache misses against passes

## Problem

The 260 f2, distinct and heavy-hitter jobs of the nightly batch should cost at most 450 core-ns per record. All runs are on
100M flows and 16 workers of 110 MiB, on 16 virtual Zen 5 CPUs. Other work kept the host's load average at 60 to 150, and
identical runs differed by up to 30%. Each figure is one run unless it is a range, so only large differences count.

## Roofline

| Per record, both rounds | Count | Floor, ns | Profile of a 680 ns run |
| --- | --- | --- | --- |
| Counter updates | 58 | 43, at the measured 0.74 ns in L2 | 94 |
| Net table updates | about 34 (estimate) | about 50 | 158 |
| AES blocks | about 74 | about 25 | 47 |
| Read and decode | 10 passes | 15, for 2 passes | about 80 |
| Filters, masks, row selection, reducers, kernel | | about 70 | about 300 |

The floor is about 200 ns. The result is **550 to 640 ns** in 4.3 to 6.8 s, so the goal is missed. In one 6.4 s run, an
unrelated process used a third of the 16 CPUs; no run had them alone. Cache misses in the two kinds of table are the
largest item.

## Changes

| Change | Own effect |
| --- | --- |
| First version | 840 to 1,130 ns in all |
| List counter indexes with vector code, then add them in a minimal loop | Counter updates 287 to 125 ns, plus about 25 for the lists. Microbenchmark: 2.2 to 0.74 ns in L2, and 12 to 1.0 ns in 4 MiB. |
| Probe net tables without branches, 64 rows at a time | **No gain shown**: 159 to 188 ns. The loop waits for memory, not for branches. Kept as the basis of the prefetch. |
| Prefetch the next 64 slots, together with smaller distinct samples | Narrow tables 108 to 73 ns; not separated |
| Smaller samples and fewer Fast-AMS fallbacks | Round 2 from 8 passes to 5 |

## Options that lost

| Option | ns per record |
| --- | --- |
| **3 MiB of tables per pass** (5 + 5 passes) | **550 to 600** |
| 2 MiB (8 + 8 passes) | 630 |
| 1.4 MiB (13 + 10 passes) | 650 |
| 2 MiB, F2 rows half as wide (4 + 11 passes) | 600 |
| The same, with Count-Min rows half as wide too | 620 |
| 2 MiB, and each key's tables split at 500 KiB | 640 |
| 4 blocks per visit of a key's tables | 660 |
| 8 blocks, 8 MiB per pass; 32 MiB; 16 blocks | 860; 790; 870 |

Visiting a table once for several blocks (commit adad971) should have divided its misses. It lost in every setting,
probably because the decoded columns of those blocks then leave L2 too.

## A second profile

The same shape, sampled with `perf record` at a load average of 130 to 600. Identical binaries differed by 6% in all (559 and 596
ns), so each change is judged by its own symbols. Results were identical in every run that was compared.

| ns per record | Before, 2 runs | After, 2 runs |
| --- | --- | --- |
| Counter updates | 68, 93 | 70, 80 |
| Wide net tables | 72, 73 | 67, 71 |
| Narrow net tables | 63, 70 | 57, 60 |
| Draining and merging net tables | 13, 18 | 9, 10 |
| Filters | 58, 63 | 53, 57 |
| Masks and packing | 16, 17 | 13, 14 |
| AES | 44, 44 | 43, 46 |
| Decoding | 47, 49 | 49, 53 |
| Kernel, mostly reads | 85, 89 | 88, 89 |
| **All** | **573, 623** | **559, 596** |

The gain is about 3%, within the noise of the total, and **400 ns is missed**. No symbol has more than 14%. Decoding and reading
cost about 10 ns per pass, and every way of saving passes gave that back in cache misses.

| Attempt | Own effect, ns | Kept |
| --- | --- | --- |
| One arena of pooled huge pages per pass | Tables 217 to 209, and 258 to 248 on 3 workers; an unprofiled pair showed a loss | Yes |
| Keys outside the slots, and a signed low word that seldom carries | Wide tables 73 to 71: no gain shown; a slot with its key takes less memory | Yes |
| Prefetch while draining and merging | 15 to 9 | Yes |
| Mask an address's high word without testing its family | 16 to 13 | Yes |
| Match filters on 16-bit offsets from the block's minimum | 68 to 54 in adjacent runs | Yes |
| Count unit weights without a list of addends | 75 to 70 and 80: no gain shown | Yes |
| Probe and add in one loop, and defer the misses | Wide tables 73 to 88 on 3 workers | No |
| Prefetch a counter table per block; prefetch 32 updates ahead | 73; 72, against 70 and 80 | No |
| 5 MiB per pass; 9 MiB | 589 and 653 in all; 654 and 728, against 639 and 649 | No |
| Count a distinct sample as at most 256 KiB of cache; with 4 MiB per pass too | 604 in all; 591, against 590 | No |
| Count-Min rows twice as wide, with samples counted as 768 KiB | Net tables 127 to 122, counters 82 to 97 | No |

Not built: heavy hitters from the stored samples, tables shared by jobs, and CBC states shared by keys with equal first columns
(about a quarter of the AES blocks).

Wall time exceeded the mean CPU time per worker by 30% (4.8 s against 3.7 s). Workers used 3.0 to 4.2 CPU-s each, and each
round waits for the slowest; the coordinator takes 0.1 s between the rounds.

Without the profiler, three runs of the final code took 525 to 558 ns and 4.4 to 4.6 s. Alone and from the CLI (medians of 7),
heavy hitters of source subnets by bytes took 0.159 s, distinct sources 0.123 s, and F2 of source subnets by bytes 0.187 s.

## 1,000 workers of 32 MiB

The first run took 60.6 s and 772 CPU-s. Narrow slices made the F2 reports so large that step 1 needed 15 rounds, and each
had 32 or more reducers, which send one request per worker. The load bound is per job, so reducers need not grow with the
batch's bytes. With wider slices, steps ordered by key, and requests of about 128 KiB, it took 23.6 s and 292 CPU-s (one
change set; not separated). It sent 4.2 GB, 1.5 times the stored input; a worker received at most 24 MiB for one job and
round, and peaked at 25 MiB. Results were identical to those of 16 workers, which sent 0.39 GB.

## Miss rates

With `delta` 0.01 and 5,000 seeds for each of 9 inputs and 3 estimators, the only misses were those of Fast-AMS on 19 equal
keys, at a rate of 0.0006. Sketches sized for a looser `epsilon` missed at rates of 0.022 (Fast-AMS), 0.16 (split row) and 0.21
(distinct). On several inputs the split row and the distinct sample return the exact answer, which tests their fallback and
not their bound.

## A third profile: why the same build took 4.4 s and 9.7 s

The 388 statistics took 4.4 s and 59 CPU-s on Zen 5, and 9.7 s and about 130 CPU-s on the benchmark machine. Disk against tmpfs was
not the cause (reading from ext4 costs a third of tmpfs), nor was a preceding batch. **That machine is a Zen 3, which runs the AVX2
kernels, and no earlier profile had.** This was found last, so most of the work below was tuned for AVX-512. Profile every target.

AVX2 kernels, forced on Zen 5; no run on Zen 3 itself:

| Change | Before | After |
| --- | --- | --- |
| 256-bit AES where the CPU has it; Highway's AVX2 target encrypts half vectors. Microbenchmark, ns per cipher block | 2.7 | 1.3 |
| A table instead of emulated 16-bit compression, to list rows. Microbenchmark, ns per row and list | 0.49 | 0.10 |
| OR instead of 64-bit minimum and maximum, to narrow weights. Microbenchmark, ns per row | 0.53 | 0.24 |
| One permutation instead of emulated expansion in `decode_patched`. Profile, ns per record | 105 | 50 |

A record has 74 cipher blocks, so the first row is worth about 100 ns. AES is still the largest item on AVX2, at 129 of 1,090 ns
(20M flows, 4 workers, a loaded host).

### Roofline, with counted updates

| Per record, both rounds | Count | Microbenchmark, ns each | Floor, ns |
| --- | --- | --- | --- |
| Counter updates | 63 | 0.35 in L1, 0.55 in L2 | 30 |
| Net table updates: 12.5 wide, 5.7 narrow, 3.3 in pilots | 21.5 | 1.5 | 32 |
| Cipher blocks | 74 | 0.44 | 33 |
| Rejection table lookups | 23 | 0.35 | 8 |
| Read, verify and decode | 2 passes | 8 | 16 |
| Filters, row lists, reducers | | | about 50 |

The floor is about 170 ns. The result is 440 ns on a loaded host, where the old build took 550. The tables need 10 passes, not 2, and they
displace the decoded block from L2, so that each loop costs about twice its microbenchmark.

### Changes on AVX-512

The old and the new build ran at the same time, each with 50M flows and 8 workers on the same 16 CPUs, at a load average of 50 to
100. Figures are ns per record in each change's own symbols. Results were identical in every comparison.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Filters: flat nodes, negations folded into intersections, 8-bit columns with one table lookup | 41 | about 19 | Yes |
| Net tables: a minimal branching loop for keys in their first slot, with move-to-front and a prefetch pass | 137 | 106 | Yes |
| The narrow loop without branches and without that prefetch (separate runs) | 65 | about 88 | No |
| Prefetch a block's counter updates to L2, in tables above 40 KiB (adjacent runs) | 89 | 79 | Yes |
| The merging form of `vpcompress`; the zeroing one has a false dependency (adjacent runs) | 20 | 13 | Yes |
| Pack, hash and derive codes in one loop | 64 | 61 | Yes; **no gain shown** |
| In that loop, skip the mask and shift of whole words. Microbenchmark, ns per block | 0.66 | 0.44 | Yes |
| Order jobs on 32-bit codes; see [percentiles.md](percentiles.md). In all | 98 | 83 | Yes |
| 5 MiB per pass instead of 3; new build's time as a share of the old one's | 0.88 | 0.88 | No |
| One pass per round (adjacent runs). In all | 606 | 677 | No |
| Count filtered and rarely updated tables as smaller, for 4 to 9 passes instead of 11; time as a share | 1 | 0.94 to 1.07 | No |

In a microbenchmark of a 2 MiB net table, plain loads took 6 to 10 ns per update, a first-level prefetch 32 rows ahead 4.1 ns, and a separate
loop of second-level prefetches 2.5 ns. Wrong guess: a store whose address depends on a missing load was blamed first, and removing it changed nothing.

Three alternating runs of the 388 statistics, on 100M flows, 16 workers and ext4, at a load average of about 90:

| | Wall time, s | CPU-s | Heavy hitters of source subnets alone, ms | `ranks-bytes-all` alone, ms |
| --- | --- | --- | --- | --- |
| Before | 5.80, 5.75, 5.79 | 73 to 75 | 171 (165-177) | 63 (58-67) |
| After | 4.49, 4.88, 4.84 | 58 to 64 | 122 (108-145) | 65 (62-72) |

Wall time is still about a quarter above the mean CPU time per worker. Record counts are balanced, so the likely cause is uneven CPU speed,
which only stealing segments during a scan would correct. Not built: that, a scan shared with the order jobs (it would save about 17 ns), and
hashing only the selected rows (1.6 of 22 ns in a selective job).

### Other data

20M rows of another schema, 4 workers, each job alone, both builds at the same time. CPU ns per record, one run each:

| Job | Change | Before | After |
| --- | --- | --- | --- |
| F2 of 5M even keys; of 65,536 even keys | Signed Fast-AMS counters | 100; 104 | 66; 71 |
| F2 at `epsilon` 0.005, which nets every key | A small reducer table once it spills; second-level prefetches | 315 | 284 |
| Ranks of `string(64)`; percentiles of `string(8)` | Word-by-word comparison on bitmaps | 14; 22 | 4.5; 8 |
| Distinct count under a string range | The same | 55 | 15 |
| Distinct count under a list of 300 integers | A table before the binary search | 29 | 6.5 |

F2 on even keys remained the weakest case; [statistics-other-workloads.md](statistics-other-workloads.md) continues with it, and with AVX2.
