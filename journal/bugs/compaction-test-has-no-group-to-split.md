# A compaction test can have no group to split

**Found by** CI. `test_compaction_does_not_wait_for_surplus_copies` found six groups both before and after the splitting
compaction.

**Cause.** A group is split from four times the segment size, here 147,456 rows. Six copysets shared 800,000 rows, so a split
needed a group that was 11% above the mean. The largest group that CI printed had 144,640 rows.

**Fix.** The test stores 1,600,000 rows, so that the mean is 1.8 times the threshold. Its assertions are unchanged.

**Cost.** None.

**Test.** That test, in `tests/test_compaction.py`.
