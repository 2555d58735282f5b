# A test's bound on a shared shuffle lay within its noise

**Found by** lead developer (a model). `test_sorts_with_one_order_share_a_shuffle[fields2]` failed once, with a ratio of 1.401
against a bound of 1.4.

**Cause.** The test drew one value of a random variable. A sort samples by segment ID and row, and each ingest draws new segment IDs.
Other splitters give other slices, which compress differently. Over 80 ingests of one file, the ratio had a mean of 1.343 and a
standard deviation of 0.023 (1.288 to 1.390). On one ingest it varied by 0.012 with three threads, and not at all with one.

**Fix.** The bound is 1.4 again, on the same records and jobs. The test adds up six ingests, which puts the bound 6 standard
deviations above the mean instead of 2.5. The engine is unchanged: its load bound needs a random sample.

**Failed attempt.** A bound of 1.5, which was weaker.

**Cost.** The test runs 10 more batches.

**Test.** That test
