# A stale worker count blocks a takeover (H7, again)

**Found by** lead developer (a model). The tester's script failed 1 of 3 runs after the first fix: no standby replaced the
isolated leader.

**Cause.** A standby takes the number of workers from those that complain. A partition right after a decommission leaves them with
the earlier number. The first test restarted them, which hid that.

**Fix.** A standby also takes over if most workers of its configuration complain. It reads the configuration again after a change.

**Cost.** None. In a deployment, that case waits until a standby's host has its new directory.

**Test.** `test_standby_replaces_a_leader_that_most_remaining_workers_cannot_reach[False]` in `tests/test_decommission.py`, which
failed 4 of 4 runs without the fix.
