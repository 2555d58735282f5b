# Runs of equal keys in the sketches, and the warm batch

## Problem

The warm batch was to become 1.4 times as fast as that of 0.3.1. Ordered segments alone did not make it faster: it took 1,695 CPU ns
per flow against 1,605, in one run each. **The target was missed. With the changes here, and without key windows, the gain is about
1.05 times, which is close to the noise.**

Figures are CPU ns per flow, on 20M flows and 4 workers of 110 MiB. The host was an AMD EPYC virtual machine with AVX-512, at a load
average of 40 to 55 on 32 cores. Identical runs differed by 20%, so each change was judged by its own symbols in one profile,
with the unchanged `compute_batch_macs` as the reference. Every run had the results and sort checksums of 0.3.1.

## Profile

| Work | ns | Where its samples fall |
| --- | --- | --- |
| Packing, classifying, scattering and unpacking rows | 170 | Loads and prefetches. [sort-avx2.md](sort-avx2.md) has the earlier attempts. |
| Net tables | 140 | The load of the slot, in 26 probes per flow |
| Copies between a reducer and its file | 110 | Writing, reading and closing the memory file |
| etcd; the leader | 110; 85 | Context switches, garbage collection and JSON |
| Writing, sending and receiving the shuffle | 90 | System calls |
| Parquet pages; local sort; slice encoding | 75; 70; 55 | |
| Hashing keys; applying counter updates | 46; 45 | The updates took 31 in 0.3.1. |

No symbol exceeded 5%. The target needed 550 ns less. [statistics-one-pass.md](statistics-one-pass.md) has the sketches' roofline.

## Net tables

The sum covers listing rows, finding runs, prefetching and probing.

| Design | ns | Reference | Ratio |
| --- | --- | --- | --- |
| One probe per row | 163 | 57 | 2.85 |
| A scalar loop without branches sums each run of the listed rows | 133 | 55 | 2.42 |
| The same, with a prefetch of the next cache line and the key of a missed row | 130 | 53 | 2.45 |
| The same, with a probe without branches | 145 | 53 | 2.74 |
| The same, with the prefetches inside that loop | 116 | 47 | 2.48 |
| **Runs of whole groups of 64 rows, found once per key, with the prefetch for missed rows** | **91** | 45 | **2.03** |

The scalar loop removed 13.3 of the 26 probes, but cost 25 ns. Whole groups miss the short runs, but cost 6 ns: two
hashes reject most groups, and a run's weight is a masked vector sum. Switched off and on in one build, they took the sum from 115 to 91.
The prefetch for missed rows lowered the time of their search by 5 ns. The losing variants were temporary switches, and have no commit.

## Counters

On ordered rows, consecutive updates of one counter wait for each other. A vector prefix sum now combines them before they
enter the log, if a sample of 16 adjacent pairs has enough repeats. That took logging and applying them from 50 to 36 ns.

## Other changes

| Change | Effect |
| --- | --- |
| Merging a split array with one permutation instead of two expansions | 0.25 to 0.20 ns per value in a microbenchmark, and about 3 ns per flow. Kept. |
| Loading the expansions' operands into registers first | 0.25 to 0.29 ns per value. Removed. |
| One time bin for a block whose bounds lie in it | Kept, but not timed. The division was 4% of a sort that is partitioned by day. |
| A copy of fixed length before the percentiles' binary search | No change. Removed. |
| etcd with `GOMAXPROCS` of 2; of 1; with `GOGC=100` | 0.69-0.85; 0.71; 0.84-0.88 CPU s per batch on 600,000 flows, against 0.91-1.00. Not worth its throughput or memory. |

## Totals

| Batch | CPU s | 0.3.1 |
| --- | --- | --- |
| Nightly, `bench.compare` on 8 workers, alternating, checked by the oracle | 31.9, 29.8, 29.6 | 30.3, 31.4, 41.8 |
| Holdout manifest on the same flows, 4 workers, both builds at the same time | 37.7, 35.9, 32.5 | 38.8, 36.6, 34.4 |

Both builds of the first column also sent each export layout only once.

## Wrong guesses

- Runs were expected to save little, as in the earlier attempt on unordered rows. They are half of the nightly batch's probes.
  They are the cheap half, however, and few of the holdout's keys start like the sort key.
- The sorts' sample was expected to be free. One sort with a narrow time filter now has under 4M records after pruning, and made all
  twelve sample the records instead of the stored samples. That round took 2.58 s instead of 0.13, in a scan shared with the percentiles.
