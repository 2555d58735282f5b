# Stalled plans blocked the other jobs of their batch (XJ3)

**Found by** scheduling check tester (a model). Beside 640 jobs on a dataset without a readable replica, a job on an intact
dataset never started. The batch took one stall timeout per 128 jobs.

**Cause.** The new plan queue counted stalled plans as running.

**Fix.** A plan that has been stalled for a tenth of the stall timeout does not count.

**Cost.** After a long outage more than 128 plans can run at once. Stalled plans keep their memory, so at most 1,024 wait
together, and fewer under a cap.

**Test.** `test_stalls.py::test_stalled_plans_do_not_block_the_other_jobs_of_their_batch`
