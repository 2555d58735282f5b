# Two narrow rounds instead of one wide sketch

## Problem

The nightly batch has 260 f2, distinct and heavy-hitter jobs, which make 85 job updates per record. The first design was
one round of Fast-AMS (5 to 9 rows, 57M counters in all), L0 cells and Count-Min. A microbenchmark of one counter update
on a Zen 5 virtual machine gave 0.7 to 1.2 ns in tables of up to 4 MiB, and 8 ns at 16 MiB. Fast-AMS alone would make
about 150 updates per record in 450 MB of tables, which neither the cache nor a worker holds. Each of 1,000 workers would
also send more counters than it has data.

## Options

Only the last option of each list was built. Figures for the others are arithmetic.

**F2**

- Fast-AMS for every job: about 150 updates per record, most of them cache misses. It remains for even keys and for
  budgets below 3.
- Stop once the first rows agree: half the rows, but the same 400/epsilon² counters. A form of this was built later; see
  [statistics-other-workloads.md](statistics-other-workloads.md).
- A one-sided Chebyshev bound: 1.6 times narrower, but the error is not symmetric, and no short proof was found.
- One row, without sampled heavy keys: the result would depend on the sample, and so on the ingest order.
- **One row of 8,192 to 32,768 buckets that also tracks gross weight.** Gross weight does not depend on the random signs,
  so a sub-Gaussian bound holds conditionally on it, and the few buckets that spoil the bound are netted in a second scan.
  That is one update per record and scan. On 100M flows no job needed its third round.

**Distinct**

- L0 cells: one update per record in up to 9 MiB, and a second round anyway for small counts.
- Each worker's smallest hashes, in one scan: every worker sends a whole sample, 30 MB for the batch.
- **A pilot, then one global sampling rate.** A vector comparison rejects most records, small counts are exact without a
  separate path, and the bound is a plain binomial tail.

**Heavy hitters**

- Candidates from the stored samples, then one full scan. With Pareto weights, one record can be a heavy hitter, and a
  1/64 sample misses it, so weighted jobs would often need the rescan. Finding such records takes a scan of its own.
- **Count-Min, then exact netting.** It takes two full scans, but shares the second with F2 and distinct. A job that runs
  alone pays for both: 64 and 62 ms on 100M flows and 16 cores.

- **Candidates that each producer chooses for itself**, added later for batches of one or two jobs. They need no sample round,
  because a key's weight is exact if all producers happen to list it, and the Count-Min of the rest certifies the list. Side by
  side on 50M flows and 8 workers, heavy hitters of source subnets by bytes fell from 166-176 to 116-129 ms, and from 19 to 13
  core-ns per record. **For the 100 heavy-hitter jobs together it lost**: 438 against 235 ns, and 105 MB against 81. Only 42 jobs
  were certified, and the others paid for both methods. Beside F2 or distinct jobs the second scan happens anyway.
  Of the 25 unfiltered jobs, each alone on 20M flows, all 6 unweighted ones took one scan, but **only 2 of the 19 with Pareto
  weights**, presumably because single records are heavy at that size. Those pay for the candidates in vain, about 2 ns per record
  by the profile. The catalog has a column's maximum but not its sum, so the planner cannot predict this.

**One scan for all three kinds** was estimated, not built. It needs a sample round, a pass that finds single heavy records (with
110 weighted jobs, block maxima skip almost nothing), a candidate lookup per key, and a distinct sketch for an unknown
cardinality, which sends more. The estimate was 250 ns per record against 310 for two tuned scans, before any fallback.

**Sending columns to aggregators** was not built: it adds a round to plans that already need two or three.

**Jobs with equal key, filter and weight** share the filter and the hash, but not a table.

## Wrong guesses

- Fast-AMS was treated as a rare fallback and reused the split row's counter pairs. Any even key distribution takes it, and the pairs
  doubled its memory, so that each of 9 rows had a pass of its own. Signed counters halve the traffic (54 to 27 MB for 20M even keys
  on 4 workers) and leave results unchanged. [statistics-scan.md](statistics-scan.md) has the times.
- The limit on heavy hitters' items was a share of the memory cap, so one job could succeed or fail by cluster. Refusing every
  `phi` whose worst case exceeds the cap would refuse jobs that return a few items, so the limit is now a constant 768 KiB.
- At first, at most 1 bucket in 32 could be heavy. At least four of 70 jobs then fell back to Fast-AMS, and round 2 took 8
  passes. The limit is now 1 in 8.
- Datasets above 2^37 records first went straight to Fast-AMS, for fear of the traffic from heavy buckets. The planner then
  estimated 2,900 ns per record at 3e13 records, far more than that traffic costs. They now use a wider row.
- Distinct counts of 50,000 to 150,000 keys are the expensive case, not the large ones: most records pass the threshold
  and probe a table of megabytes. Bernstein's (1 − p) factor shrinks exactly those samples. Fingerprint cells would be
  about 4 times smaller still, and remain untried.
