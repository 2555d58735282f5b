# An ingest left the workers unequal shares

**Found by** a developer (a model), who measured the margins of tests. `test_workers_hold_equal_shares` allows a ratio of 1.15 between
the largest and the smallest share. Its ingest exceeded that in 3 of 104 runs on a loaded host.

**Causes.** The client places each segment greedily.

- The last, short segments were submitted largest first, but concurrent upload threads then placed them in any order.
- Among segments of almost equal size, the greedy choice could end with no offered pair for the two emptiest workers. That left
  9 segments on one worker and 7 on another, in 21 of 144 ingests.
- With `--replicas 2`, it also balanced a third copy that never exists.

**Fix.** Segments are placed in the order of their submission. Full segments use each of the leader's offers once, and those are balanced.
No third copy counts with `--replicas 2`.

**Limit.** Few short segments of unlucky sizes can still leave a difference of about one segment, and so can a write that times out.

**Cost.** None measured.

**Test.** `tests/test_ingest_balance.py`. The original test is unchanged.
