# A repair computed its parts twice

**Found by** a developer (a model): `test_a_repair_of_every_part_is_no_retry[totals]` aborted at the round budget once, on a loaded host.

**Cause.** A repair added its stage, and marked the parts as delivered afterwards. The scheduler could start the tasks in between. Their
parts were then deleted, and computed again for the client, which was charged as a retry.

**Fix.** A repair's stage is created with its parts delivered.

**Cost.** None.

**Test.** The same test, which now delays the leader at that point.
