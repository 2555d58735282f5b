# An ingest's short segments crowded one copyset

**Found by** lead developer (a model). `test_groups_are_merged_and_split_as_their_intended_size_changes` (K39) failed once with
group counts of 28, 5 and 14. One of four copysets had about half of the segments, and the others' groups were too small to be
split.

**Cause.** The uploader chose the offer with the least loaded workers. Copysets with the same workers tie, so the last, short
segment of every thread went to the first offer.

**Fix.** A tie goes to the copyset that has received the fewest bytes. The failing test is unchanged.

**Cost.** None.

**Test.** `test_copysets_with_the_same_workers_get_equal_shares` in `tests/test_ingest_balance.py`.
