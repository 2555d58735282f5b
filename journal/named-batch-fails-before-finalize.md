# A role token's named batch failed until `cluster finalize`

**Found by** a reviewer (a model), in the unreleased fix for the metrics' owners.

**Cause.** The batch's summary got its owner, a field of feature version 7, also in a cluster of version 6. The tests of rolling upgrades go from 7 to 8.

**Fix.** The field stays empty until then. Such a batch's metrics join the series of the batch that follows it.

**Test.** `test_disks_tokens_tables_and_summaries_of_the_release_open_whole`, which runs on the release's unfinalized cluster.
