# Statistics on a second workload

## Problem

The statistics were tuned on flows: skewed keys, 5% retractions, loose bounds. `python -m bench.orders` generates the opposite: 12 columns
with strings, signed values and floats, keys from 6 values to unique, 40% of the records retracted, filters from 95% to 0.1%, 28 single
jobs and a random batch of 400. At commit 3886880, 16 of the 28 single jobs were slower than DuckDB, and the batch took 2,290 CPU-ns per
record where the nightly statistics take 820.

All figures are for 20M records and 8 workers of 110 MiB on 8 virtual Zen 5 CPUs, at a host load average of 40 to 450. Identical runs
differed by up to 50% in CPU time, so pairs of builds ran alternately or at the same time, and a change is judged by its own
symbols where possible. "ns" is the workers' CPU time per record, **with the AVX2 kernels forced**, as the median of 2 or 3 runs.

## Changes

| Change | Measured on | Before, ns | After, ns |
| --- | --- | --- | --- |
| Records bypass a net table that fills without repeats; up to 512 partitions, and waves of reducers, so nothing spills; pooled reducer memory (together) | F2 at `epsilon` 0.005; distinct at 0.002; both of 2M even keys | 244; 168 | 136; 102 |
| Parse a partial's entries once, without a store-forwarding stall, into a table sized by the expected keys | Merging, in those two jobs | 26; 17 | 11; 7 |
| Net all keys if round 1's empty buckets show few | F2 of 50,000 even keys | 78 | 32 |
| One exact scan if the dataset's summary shows few keys | F2 of 110 strings | 27 | 16 |
| A table up to 4 times sparser for repeated keys | F2, and distinct, of 50,000 keys; the nightly statistics | 34; 23; 791 | 25; 14; 779 |
| Dense counters travel in the word codec | Draining and merging, in the batch (separate runs) | 187 | about 85 |
| Four Fast-AMS rows per AES block instead of two | AES, in the batch (separate runs) | 158 | 116 |
| **Four rows that agree, instead of the median of nine** | F2 of unique keys; of 2M even keys; signed counters in the batch | 63; 71; 332 | 39; 43; 218 |
| Large sets: a finer table, and no branch per row | Its symbols in the batch | 73 | 17 |
| Hash only the selected rows, if they are at most a quarter | Distinct, and heavy hitters, behind a 0.1% filter; the batch | 24; 22; 1,542 | 19; 17; 1,523 |
| Eight binary searches at once | 101 percentiles; its symbol in the nightly statistics; the same on AVX-512, **a loss** | 42; 19; 16 | 31; 19; 19 |
| No readahead advice for cached data | Ranks; selective distinct | 5.7; 18.0 | 5.3; 16.7 |

AVX2 kernels, by their symbols in the nightly statistics. Both builds ran at the same time, and took 911 and 849 ns in all:

| Kernel | Before, ns | After, ns |
| --- | --- | --- |
| Compress 32-bit values through a table of indexes | 32 | 20 |
| AES without a run-time branch in the loop, and without a zero first state | 112 | 103 |
| Range tests in signed order, with one negation per 64 rows | 23 | 19 |
| 16-bit masks packed to bytes before they become bits | 21 | 14 |
| Threshold sums with a signed comparison and no blend | 22 | 17 |

### Rows that agree

The median of 9 rows fails if any 5 miss, which can happen in 126 ways. If the rows are close together, it is enough that one of them is
accurate, and all rows miss in only one way. Four rows of 156/ε² buckets then replace nine of about 100/ε², in one AES block. The price is a third
round when they differ too much: 0.1% of 10,000 seeds at `epsilon` 0.2 and `delta` 0.01, with no miss of the bound.

### Plans that depend on the summary

A dataset's summary can cover records that are no longer in it, so it must not change a result. F2 therefore nets every key whenever round 1 finds
at most an eighth of its buckets in use. The summary only skips a round whose outcome is already known, unless its estimate is wrong by a
factor of 2, and the result is then exact anyway.

## What lost

| Attempt | Result |
| --- | --- |
| All nine rows of the median in one pass, instead of three | F2 of unique keys 97 against 57 ns (separate runs) |
| A median of 11, 15 or 19 narrower rows | 49 against 56 ns with 11 rows on unique keys, but 44 against 40 behind a filter; no gain shown with more |
| Carries by page, bounded by round 1's gross weight, so that more rows fit a pass (commit 47a6c3e) | Batch 1,746 against 1,741 ns: the cache misses took what the passes saved |
| Listing sparse bitmaps bit by bit on AVX2. Microbenchmark, ns per block at 1, 2 and 3 rows in 64 | 455, 552 and 664, against 241, 303 and 334 for the table |
| 1.6, 6 or 16 MiB of tables per pass on AVX2, instead of 3. The nightly keyed statistics | 658 against 572; 519 against 524; 591 against 545 |
| A one-byte fast path for weights, alone | Merging 23 to 20 ns. The stall was a zero-initialized struct that was reloaded as one vector. |

Wrong guess: netting first took up to one key per 8 counters, about 200,000. A 32 MiB worker's table holds 65,536, so a huge dataset would have made
that round an unplanned full shuffle. The limit is now a constant that the least cap holds.

Not built:

- **A scan shared with the order jobs, and one scan for heavy hitters in large batches.** The first would save about 17 ns of 800
  ([statistics-scan.md](statistics-scan.md)). The second lost before, and now happens only for few keys.
- **Speculative netting behind a selective filter.** It would save one of two scans, but DuckDB finishes those jobs in less than Tercet's fixed latency.
- **Four AES rounds for the inner blocks of a key.** About 15 ns by calculation, for a weaker collision bound.
- **One key dictionary for all jobs with a key.** In the nightly round 2, a key has only about one update per record to share.

## Result

Commit 083f6eb against 3886880, in three alternating runs. The later commit also has faster AVX2 decoding in the word codec, and one more etcd fsync per
round with a single coordinator. Two later changes to the sizing of net tables were checked against the oracle, but not timed in this way.

| CPU-ns per record | Before | After |
| --- | --- | --- |
| Nightly ranks, percentiles and keyed statistics, AVX2 | 920 (902-955) | 761 (743-766) |
| The same on AVX-512: **no gain shown** | 566 (565-596) | 568 (539-575) |
| The 400 jobs on orders, AVX2 | 2,682 (2,649-2,911) | 1,587 (1,565-1,687) |

The nightly profile stays flat: on AVX2, net tables take 17%, AES 13% and counters 11%. No run was on a Zen 3. On 200 workers of 32 MiB with AVX-512, the
nightly keyed statistics sent 838 MB instead of 813, in the same time, and gave the same results as on 8 workers with AVX2.

Against DuckDB, with AVX-512 and every answer checked. Times are medians of three, in ms; a ratio is DuckDB's over Tercet's.

```bash
python -m bench.orders --output data
python -m bench.compare --data data --batch data/batch.json --cores 8 --replicas 2 --worker-memory-mib 110 --subsets . '^00' '^0[12]' '^0[3-7]'
```

Each single job is one subset of `data/single.json`.

| Jobs | Before | After | DuckDB | Ratio before | Ratio after | CPU ratio after |
| --- | --- | --- | --- | --- | --- | --- |
| 400 jobs | 6,875 | 3,699 (3,396-4,332) | 28,179 | 4.1 | **7.6** | 8.6 |
| 10 jobs | 171 | 138 (127-179) | 953 | 5.6 | **6.9** | 9.7 |
| 20 jobs | 566 | 362 (295-497) | 2,174 | 3.8 | **6.0** | 8.7 |
| 50 jobs | 938 | 552 (505-557) | 5,015 | 5.3 | **9.1** | 9.4 |
| `f2-unique` | 257 | 184 (150-216) | 280 | 1.1 | **1.5** | 2.5 |
| `f2-uniform` | 265 | 144 (131-207) | 281 | 1.1 | **1.9** | 3.0 |
| `f2-50k` | 238 | 124 (106-132) | 112 | 0.5 | **0.9** | 1.6 |
| `f2-tiny` | 99 | 59 (54-66) | 73 | 0.7 | **1.2** | 2.3 |
| `f2-skewed` | 103 | 94 (91-95) | 217 | 2.1 | **2.3** | 4.1 |
| `f2-selective` | 68 | 59 (53-61) | 16 | 0.2 | **0.3** | 0.4 |
| `f2-half` | 176 | 109 (107-113) | 117 | 0.7 | **1.1** | 1.6 |
| `f2-tight-uniform` | 776 | 304 (243-326) | 189 | 0.2 | **0.6** | 1.0 |
| `f2-tight-skewed` | 109 | 102 (84-107) | 182 | 1.7 | **1.8** | 3.5 |
| `distinct-unique` | 77 | 73 (71-74) | 232 | 3.0 | **3.2** | 7.0 |
| `distinct-50k` | 141 | 73 (71-74) | 92 | 0.6 | **1.3** | 2.2 |
| `distinct-tiny` | 38 | 44 (38-47) | 15 | 0.4 | **0.3** | 0.6 |
| `distinct-string` | 93 | 71 (64-76) | 163 | 1.8 | **2.3** | 3.8 |
| `distinct-selective` | 87 | 75 (72-80) | 33 | 0.4 | **0.4** | 0.7 |
| `distinct-list` | 101 | 75 (74-75) | 30 | 0.3 | **0.4** | 0.6 |
| `distinct-tight` | 302 | 159 (155-210) | 198 | 0.7 | **1.2** | 1.5 |
| `heavy_hitters-uniform` | 55 | 58 (53-62) | 294 | 5.3 | **5.0** | 9.6 |
| `heavy_hitters-tiny` | 50 | 46 (45-48) | 91 | 1.8 | **2.0** | 3.7 |
| `heavy_hitters-string` | 103 | 94 (94-96) | 237 | 2.3 | **2.5** | 3.6 |
| `heavy_hitters-selective` | 78 | 73 (68-80) | 40 | 0.5 | **0.5** | 0.9 |
| `heavy_hitters-tight` | 264 | 222 (212-276) | 226 | 0.9 | **1.0** | 1.8 |
| `percentiles-signed` | 74 | 79 (69-93) | 1,881 | 25.6 | **23.9** | 15.2 |
| `percentiles-float` | 63 | 70 (67-79) | 3,629 | 57.9 | **52.2** | 29.8 |
| `percentiles-tiny` | 35 | 34 (31-40) | 15 | 0.4 | **0.4** | 0.6 |
| `percentiles-selective` | 46 | 46 (46-48) | 16 | 0.3 | **0.3** | 0.6 |
| `percentiles-hundred` | 137 | 103 (95-117) | 54 | 0.4 | **0.5** | 0.8 |
| `ranks-signed` | 39 | 33 (31-37) | 72 | 1.8 | **2.2** | 4.7 |
| `ranks-selective` | 50 | 43 (42-50) | 26 | 0.5 | **0.6** | 1.1 |

**11 of the 28 single jobs are still slower than DuckDB** (16 before, in these runs). For 8 of them DuckDB takes 15 to 40 ms on its table in memory, while
Tercet needs about 20 ms to submit a job and record its rounds, and reads and verifies its columns from files in each scan. The others are F2 of 50,000 even keys,
101 percentiles, and F2 of 2M even keys at `epsilon` 0.005, which shuffles every record.
