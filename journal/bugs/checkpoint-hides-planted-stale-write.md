# A checkpoint hides a planted stale write

**Found by** lead developer (a model). `test_an_unfenced_leader_is_caught` once found no loss.

**Cause.** The successor wrote a checkpoint before the deposed leader resumed. etcd's log shows the stale write under the replaced
key prefix, where it does no harm.

**Fix.** The test arms the failpoint `catalog.skip_checkpoint`. With a pause of 7 s, it failed 2 of 4 runs before and none after.

**Failed attempt.** Killing all three coordinators, on the guess that a survivor served from memory, failed 5 of 5 runs.

**Cost.** None.

**Test.** That test, in `tests/test_faults.py`.
