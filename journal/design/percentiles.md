# Percentiles: buckets per series, not per column

## Problem

The nightly batch has 90 percentile jobs and 30 rank jobs. They form 72 percentile *series* (column and filter) with 288
distinct percentiles, and select each record about 20 times in all. Results must be exact for any signs, in three
rounds, and should take one full scan.

## Options

| Option | Why not, or why |
| --- | --- |
| One set of 4,096 splitters per column, one classification per record, a histogram per series | Not built. The histograms alone are 72 x 64 KiB per thread and per worker on the network, and every selected row is a scalar increment that misses the cache. A filter such as a time window on `start_time` also makes the column's splitters uneven for it. |
| Brackets from the sample, and only "below the bracket" counted | Wrong for any signs. A bucket can hold the percentile if the net count before it plus its *insertions* reaches the rank. With 5% retractions, the one bucket below the median always passes that test. |
| Brackets, approached by buckets that shrink geometrically | Chosen. A bucket may end as close to the bracket as its own retractions allow, so 5% retractions need about three such buckets per percentile. With 99% retracted the same rule gives a uniform histogram. |

A series has few boundaries outside its brackets, so the scan compares every value with each of them in vector
registers. Only rows inside a bracket are classified one by one. A bucket that spans few values keeps a counter per
value instead of rows, which also gives the one-round plan for narrow columns with no further code.

The first rule for the approach buckets ignored the sampling noise of the bucket's own retractions. By calculation,
the 99th percentile would then have needed a second scan about 5% of the time. The rule now includes that variance.

## Measurements

16 workers of 110 MiB on 16 cores of a busy shared host. User CPU time of the workers per record, for all 120 jobs.

| Change | 20M flows | 100M flows |
| --- | --- | --- |
| First version | 150-170 ns | |
| Prefetch value counters and apply their increments in batches | 135 ns | 103 ns |
| Compare in 32-bit lanes after clamping; a separate loop for narrow columns; 4.5 standard deviations for 5 (together) | | 84-92 ns |
| Prefetch in the narrow loop | | 79-83 ns |

The batch then takes 0.78-0.93 s on 100M flows, with a further 8-17 ns per record in the kernel. Smaller datasets cost
more per record because a bracket's share of the rows falls with the square root of the sample.

Wrong guess: the binary search was expected to dominate the scalar path. It was the counters: 60% of that path's time
was two `add` instructions that missed the cache.

Alone on 100M flows, `ranks-bytes-all` takes 32-37 ms and `percentiles-bytes-all` 72-100 ms from submission to result.

What remains, as shares of the batch's CPU time: scalar rows 23%, threshold comparisons 20%, gathering selected rows 10%,
filters about 15%. Compressing a column that is narrowed once per block would remove most of the gathering.

## 32-bit codes

That was built: a column becomes one 32-bit code per row (offset from the block's minimum, then the sign), once per block, and each
series compresses those codes. Thresholds outside the block's bounds are skipped, and a spooled range is searched only among its own
buckets. Side by side with the old build on 50M flows, the 120 jobs fell from 98 to 83 ns per record, of which about 6 are from faster filters.

| Part, ns per record | Before | After |
| --- | --- | --- |
| Listing, gathering and weights; now encoding and compressing | 15 | 6 |
| Thresholds, and finding the spooled rows | 19 | 16 |
| Scalar rows | 26 | 22 |

A lone ranks job did not get faster: its workers are busy for only a third of its 63 ms.
