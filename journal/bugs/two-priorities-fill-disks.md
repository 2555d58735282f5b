# Two priorities still filled the disks (YD2)

**Found by** tester of the disk fixes (a model). Of two accepted percentiles jobs with ascending priorities, each with a shuffle
above half of the free space, the first aborted.

**Cause.** The bound across priorities added reservations that were each limited to 40% of the space.

**Fix.** It adds the plans' whole demands.

**Regression (YZ1).** A filtered job's worst case then blocked every higher priority, so it stays limited
(`test_a_filtered_job_does_not_block_a_higher_priority`).

**Cost.** A large plan can wait for one of a lower priority.

**Test.** `test_two_priorities_do_not_each_take_most_of_the_free_space`.
