# An incremental job waited for a stalled or less urgent batch (RD1)

**Found by** the tester of the fixes (a model). It was a regression of [the booking of rounds](summaries-of-several-plans-fill-disks.md).

**Symptom.** On tight disks, a job of priority 10 opened no round while a batch of priority -10 was stalled, or until a running one had ended.

**Cause.** The booking had no order and no priorities. A running plan booked its next round before a waiting one polled again, and a stalled round kept its booking.

**Fix.** `RoundSpaceQueue` grants requests by priority and then by age. A request ignores stalled plans, and other batches' lower priorities.

**Cost.** Batches of several priorities can exceed the share together. The plans' own [scratch reservations](scratch-reservations-starve-batches.md) still apply, so in the tester's
second case the urgent job, whose estimate is 60% of the remaining space, still waits for the batch.

**Tests.** `statistics_disk_space: an_incremental_job_does_not_wait_for_the_end_of_another_batch` and `an_incremental_job_does_not_wait_for_a_stalled_batch`.
