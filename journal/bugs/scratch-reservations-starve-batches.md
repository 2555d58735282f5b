# Scratch reservations starved other batches (XL1, XL4)

**Found by** disk check tester (a model). A job of priority 100 waited for all 300 jobs of a batch of priority -100. A paused
export client blocked other batches and `compact --net`.

**Cause.** The new reservations had no queue, so a batch took back what it had just released. A plan kept its share while it
waited for its client.

**Fix.** Requests are granted by priority and then by age. They ignore other batches' plans of lower priority, and batches whose
client has been silent for 10 s.

**Cost.** In those two cases the disks can be overcommitted, as in 0.2.0.

**Test.** `test_disk_budget.py::test_a_long_batch_does_not_keep_the_scratch_space` and
`test_a_paused_client_does_not_block_other_batches`
