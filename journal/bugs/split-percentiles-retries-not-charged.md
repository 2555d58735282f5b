# Retries of a split percentiles job are not charged (YP1, YP2)

**Found by** tester of the planning fixes (a model). A job succeeded with 3 of 3 rounds after it had repeated 3.1 shuffles (YP1).

**Cause.** `pieces` and `groups` divide one shuffle, but only the larger was charged, and the size of `groups` included unread slices.

**Fix.** Both rounds set `shares_shuffle`. Their retries are checkpointed, added, and divided by the bytes that both received.
Until `groups` ends, an upper bound of that size is used. The scheduler limits the repetitions of both, as for any full shuffle.

**Cost.** A split job has no spare round at `rounds: 3`, so faults that repeat its whole shuffle abort it (YP2).
That follows from the budget, and docs/reference/grouping.md advises `rounds: 4`.

**Test.** `test_retries_of_the_smaller_round_are_charged` in `tests/test_split_groups.py`.
