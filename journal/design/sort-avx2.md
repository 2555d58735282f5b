# The sort on AVX2

## Problem

The kernels had been tuned with AVX-512 and never profiled without it. With Highway limited to AVX2, the workers of a Zen 5 needed
22-24 s of user time for 100M flows instead of 10-11 s. On a Zen 3, which has only AVX2, the sort missed 4 times DuckDB's speed.

## Result

An idle Zen 3, 16 cores, 100M flows, ext4, four alternating runs. The answers of these runs were not checked; on the Zen 5 every build
gave the same checksum, and the tests check against the oracle. The new build also has a faster exporter, whose output is 12% smaller.

| `run --output` | wall s | median CPU s |
| --- | --- | --- |
| commit 3886880 | 3.04, 5.34, 3.06, 3.16 | 38.8 |
| commit 4d2d10d | 1.85, 2.22, 1.71, 1.79 | 23.9 |
| DuckDB | 8.96, 9.57, 9.79, 10.84 | 138.9 |

That is 5.3 times DuckDB's speed (4.0-6.4). On another such machine the old build had taken 2.46 s and DuckDB 8.47 s.

## Profile and roofline

Core-ns per record on the workers. The Zen 5 was loaded, so its columns overstate. The floors are estimates from the instructions of
the inner loops at 10 per ns, and for the two row stages from 64 bytes per pass at the 12 GB/s that one core streams.

| stage | Zen 5, old: AVX-512 | AVX2 | Zen 3 at 2a3e1ff | Zen 3 at 4d2d10d | floor |
| --- | --- | --- | --- | --- | --- |
| decode, twice | 11 | 20 | 22 | 16 | 8 |
| record checksum, twice | 3 | 10 | 11 | 9 | 9 |
| pack rows, twice | 10 | 21 | 19 | 14 | 9 |
| classify | 16 | 31 | 18 | 13 | 10 |
| scatter indexes | 4 | 3 | 5 | 4 | 2 |
| gather and unpack, twice | 14 | 21 | 27 | 22 | 9 |
| encode, twice | 15 | 63 | 37 | 24 | 12 |
| local sort | 16 | 33 | 32 | 22 | 15 |

At 4d2d10d the kernel takes 40 ns more, copies 7 and the exporter 25. The gather is furthest from its floor: it waits for DRAM.

## Each change's own gain

A single-threaded microbenchmark on the Zen 5 with AVX2, unless stated. It routes 2.2M records into the 2,112 ranges of 100M, and sorts
44 of those ranges. Other work moved all times by up to 1.8x, so each pair is from runs in which the unchanged checksum took equally long.

| change | stage | ns before | after |
| --- | --- | --- | --- |
| Vector bit packing; bounds by 32-bit minimums; unpacking by in-block shuffles | both encodes | 65 | 24 |
| | both decodes | 25 | 16 |
| `LZCNT` when choosing a patch | that function, on the Zen 3 | 7.4 | 1.6 |
| Count runs in a sample | both encodes | 16.0 | 13.7 |
| A bucket trie instead of binary searches | classify: 5-tuple | 17.0 | 9.1 |
| | exporter and time; two `u64` | 6.8; 7.0 | 3.2; 3.0 |
| Remove classified rows by vectors | classify: 5-tuple | 12.0 | 8.8 |
| Native 4 x 4 transposition; bounds checked by halves; one pass per window | reducer's pack; gather | 8.8; 4.5 | 5.6; 3.6 |
| Prefetch across ranges | mapper's gather | 8.9 | 7.2 |
| VQSort on doubles | sort: two `u64` | 12.8 | 11.5 |
| Pack each range within its own bounds | 5-tuple: pack; sort; gather | 7.4; 30; 5.9 | 5.0; 24; 4.6 |
| Two radix passes for evenly spread entries | sort: exporter and time; two `u64` | 13.0; 10.4 | 7.8; 5.2 |

With AVX-512 the trie takes the 5-tuple from 11.7 to 6.5 ns, and the radix passes take two `u64` from 7.0 to 5.7.

**The trie.** `sort-kernel-time.md` rejected a trie, because its steps passed from vector comparisons to loads and few overlapped. This one
is scalar, and all rows of a batch take one step before any takes the next. A node subtracts, shifts and clamps one word, so a comparison
with one value is the special case of three buckets. That case also bounds the memory: when the tables' budget is spent, the builder uses it.
The trie replaced three searches: by prefixes, by windows, and by whole rows.

**`LZCNT`.** I replaced an emulated vector count of leading zeros by `std::countl_zero`, and the function became slower. Highway's AVX2
target does not enable the instruction, so GCC emitted `BSR` behind a branch.

**Bounds per range.** A range of IPv4 flows packs into 4 words instead of 8. The bounds come from the slices' headers, so they add no bytes.
Reading the headers just before a range is sorted cost 6 ns in cache misses, as much as it gained; on arrival it costs 1.4 ns. Keys that
do not separate the address families gain nothing.

**Recursion.** Entries lost 3 bits to the doubles, which made me compute the depth of the refinement: over 600 frames of 320 bytes for
records of 4 KiB that tie in ever longer prefixes, on stacks of 256 KiB. A group of more than half of the entries is now refined in a loop.

## What did not help

| attempt | result |
| --- | --- |
| Copy rows into pages of their range, with non-temporal stores, so that a flush reads sequentially (9cfcf43) | Pack, scatter and gather of flows: 32 ns before, 35 after; two `u64`: 15 and 18. On 16 workers no shape gained. Not timed on the Zen 3. |
| Prefetch the next slice between the words of the encoder | The gather fell by 3.7 ns and the encoder rose by 3.6: the prefetches block. |
| Spread the gather's prefetches over the unpacking of a tile | Flows unchanged; two `u64` 7.0 before, 10.1 after. |
| Prefetch 128 rows ahead instead of 64 | No change. |
| Radix passes for skewed entries too | 17.0 ns before and 16.7 after; with AVX-512, 10.4 and 14.7. A sample of 256 entries now decides. |

Not built: a checksum of 32-bit multiplications would save about 5 ns on AVX2, but those that I found either let two changed bits cancel or
keep only 32 bits of a row. Patching in place, as PFOR does, would save an estimated 7 ns and change the format.

## Shapes

`bench.sort_shapes --records 10000000` (0.7 GB) on the Zen 3 and ext4 at 4d2d10d, unchecked. The earlier ratios are from another such machine.

| shape | Tercet s | cost per byte | ratio to DuckDB | earlier ratio |
| --- | --- | --- | --- | --- |
| `flow_key` | 0.29 | 1 | 3.0 | 2.5 |
| `net`; `rank` | 0.30; 0.35 | 1.0; 1.2 | 3.7; 4.5 | 3.0; 3.8 |
| `strings` | 0.41 | 1.4 | 3.2 | 3.1 |
| `wide_key` | 0.33 | 1.1 | 2.1 | 1.9 |
| `ipv6_prefix` | 0.30 | 1.0 | 2.0 | 1.6 |
| `narrow_key` | 0.33 | 1.1 | **1.6** | 1.3 |
| `sorted`; `reversed` | 0.32; 0.31 | 1.1; 1.1 | **1.45**; **1.6** | 1.1; 1.3 |
| `identical` | 0.18 | 0.6 | **1.4** | 1.2 |
| `narrow_record` | 0.47 | **1.6** | **1.4** | 1.4 |
| `sort_benchmark` | 0.53 | **1.8** | **1.45** | 1.3 |

**Six shapes still miss twice DuckDB's speed at this size, and the two random ones miss the limit of 1.5 per byte**, by more than before
because the flows gained more.

- The random shapes write 0.7 GB durably, which takes this disk about 0.33 s, and no part exists in the first 0.1 s. Twice DuckDB's
  speed would be 0.33 and 0.39 s. DuckDB does not fsync.
- `sorted`, `reversed` and `narrow_key` use 2.7-2.9 CPU s, or 0.18 s on 16 cores. The client's start and the sample round add 0.05 s, and
  the last parts' export 0.07-0.1 s. Twice DuckDB's speed would be 0.23-0.26 s.
- A path for presorted runs was not built. After the radix passes, the local sort of time keys is 8 of about 280 core-ns per record.
- Random words need no shortcut in the codec: it spends 2.1 ns per record of two `u64` on both encodes.
- The part count is not the cause. With 32, 64 (the default) and 128 parts, `flow_key` took 0.35, 0.34 and 0.34 s on the Zen 5 and tmpfs,
  `sorted` 0.33, 0.29 and 0.39 s, and `narrow_record` 0.48, 0.42 and 0.47 s. The sample round takes 0.01 s on the Zen 3.
