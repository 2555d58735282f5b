# One crash aborted an incremental percentile that had left its bracket (IC6)

**Found by** the incremental tester (a model).

**Cause.** Its third round spooled a kept bucket with half of the records, so it was a full shuffle without a spare round. `is_kept`, which limits those buckets, was never set.

**Fix and cost.** See percentile-moves-onto-frequent-value.md. A bucket can still grow past that limit if most new records fall into it.

**Test.** `test_a_moved_median_needs_no_full_shuffle_and_is_kept_for_the_next_night`.
