# A test expected a split of a group that lay on the threshold

**Found by** a run of the whole suite. `test_split_groups_equal_duckdb` got the right results, but its job `negative-start` had no `pieces` round.

**Cause.** A group is split if the sample shows it above three quarters of the load bound, and the sample differs between clusters. This job's largest group was within sampling error of that.
With `amount >= 80000`, 4 of 4 other clusters split it; with `amount >= 100000`, none did, and the busiest worker had 22 MiB against the bound of 32. Both plans are correct, so the test was wrong.

**Fix.** The test has 480,000 rows instead of 400,000, which makes that group a quarter larger. Its jobs and assertions are unchanged.
A second reader (a model) found it as strict. On four clusters each, the split stopped at a bound of 80,000 to over 100,000 before, and now stops at 160,000 to 180,000.
