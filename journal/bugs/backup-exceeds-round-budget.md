# A backup of a stopped task used up the round budget (XJ5, XJ7)

**Found by** scheduling check tester (a model). A 13 s fsync aborted a finished job with `rounds: 2`. A 50 s stall of all disks
aborted one with the default budget. Version 0.2.0 waited for both.

**Cause.** The new backup of a stopped task ignored the round budget. In the second case both attempts were then lost, because a
worker with a stalled disk is now down after 30 s.

**Fix.** A task that has read input gets a backup only if the budget covers the loss of both attempts, or after 45 s that of one.

**Cost.** The only task of a round that hangs after reading its input waits 45 s for its backup, or without a spare round aborts
at the stall timeout. A stall of all disks for over 30 s is charged as the loss of their tasks.

**Test.** `test_stalls.py::test_no_backup_exceeds_the_round_budget` and `test_a_job_survives_a_stall_of_all_disks`
