# Giving DuckDB its best configuration

## Problem

The first comparison had DuckDB at 115 s for the nightly batch and 13-18 s for the full sort. The project's planning figures, from
the same version and queries, were 90 s and 10 s. Ratios against a slow peer prove nothing, so the difference needed a cause.

## Two causes

**The processor.** Both machines call themselves "AMD EPYC". The planning figures came from family 26 (Zen 5, AVX-512), and the
quiet benchmark machine is family 25, model 1 (Zen 3, AVX2). Its virtual CPUs are hardware threads, it appears: a loop of
independent additions takes 0.35 s alone, 0.35-0.67 s on 16 of them and about 0.58 s on all 32. Taking every second CPU does not
avoid that. DuckDB's single statistics take 1.1-1.6 times their planning figures there, and Tercet's statistics took 2.2 times as
long as on Zen 5 (`statistics-scan.md`). So this machine does not favour Tercet. DuckDB was not timed on a quiet Zen 5 again.

**The allocator.** DuckDB returns freed memory to the kernel, and faults it in again for the next sort. 100M flows on 16 cores of the
Zen 3, three consecutive runs of the sort and of every twelfth statistic, in two series on two machines:

| series | configuration | sort, s | statistics, s |
| --- | --- | --- | --- |
| 1 | defaults | 14.5, 14.8, 12.2 | 6.8, 6.2, 6.5 |
| 1 | allocator background threads, as in all below | 13.5, 12.4, 11.7 | 5.7, 6.1, 5.7 |
| 1 | Parquet input instead of a table | 15.9, 13.9, 13.9 | 13.4, 13.5, 16.0 |
| 1 | flush thresholds of 40 GB, no jemalloc decay | 14.2, 12.7, 12.7 | 6.6, 6.6, 6.3 |
| 1 | 8 queries at once instead of 4, pinned threads | 14.2, 13.9, 15.0 | 7.9, 6.7, 7.2 |
| 1 | `block_allocator_memory` | 12.8, 10.9, 12.5 | 6.0, 5.6, 6.6 |
| 2 | the same | 11.1, 10.9, 11.6 | 5.4, 5.6, 6.1 |
| 2 | its region on huge pages | 13.3, 9.5, 8.7 | 5.7, 5.8, 5.6 |
| 2 | also flush thresholds of 40 GB, 2 queries at once | 10.0, 8.4, 8.5 | 6.0, 5.7, 5.4 |
| 2 | huge pages, addresses as two integers, fused percentiles | 12.3, 12.7, 14.0 | 6.9, 7.8, 6.9 |

With the defaults, and other engines running in between, the sort took 15.0-17.9 s.

## Decision

`bench.peers` uses background threads, the block allocator on huge pages and the flush thresholds, and still 4 queries at once.
DuckDB has no setting for huge pages and its jemalloc is built without them, so the runner calls `madvise` on the region. A host
with transparent huge pages set to `always` would give the same. Each peer also runs one job untimed first. This nearly halves
DuckDB's sort, and Tercet's ratio with it. `--no-tune-allocator` restores the defaults.

## Wrong guesses

- **The two machines differ only in noise.** Spark's sort takes 34 s on both, which hid the processor for two series of runs.
- **The oracle's address conversion makes checks slow.** It costs 35 ns per value. The order check ran on threads, and used about
  one core because of the interpreter lock. On processes, checking a batch takes 24 s instead of 60.

## The holdout manifest

The first `holdout.json` (commit f4a645a) ran once on commit 7b09d5c, against DuckDB with its default allocator: 29.5 s against
157 s, and 17.2 s against 98 s for its statistics. Its jobs, and 75 on a schema with strings, floats and uniform keys, were then
timed one by one on 20M records. The worst ratios of DuckDB's CPU time to Tercet's were:

| case | ratio |
| --- | --- |
| a list of 300 integers, or a filter that selects nothing | 0.1-0.2 |
| F2 of uniform keys, at 200 ns per record and more | 0.4-1.5 |
| statistics of a key with 110 values | 0.5-0.6 |
| F2 or distinct alone, behind a selective filter | from 0.5 |
| filtered components | 0.6-0.9 |
| filtered sorts | 1.2-4.8 |
| sorts of 141-byte records with strings | 1.7-6.9 |

That informed the tuning, so commit 5af7546 replaced the manifest and its distribution. The new keys and filters were drawn at random
with one seed, and not adjusted after any run. The table was not measured again.
