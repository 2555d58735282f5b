# Corruption of a part in memory was untested

K33, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`9ad1d1d` gave the test a `rank_column`, because other parts wait in memory and it corrupted only files. The default path lost its test.

**Test.** `export_faults: a_corrupt_streamed_part_is_recomputed` now also overwrites the workers' memory files through `/proc`. The
export must pass the oracle, and `retry_bytes` must be positive. It passed without a change of the product.
