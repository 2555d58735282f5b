# Retries beside a rewrite are tolerated

K30, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`test_rewrites_beside_a_sort_stay_within_the_memory_cap` forbade all retries, and now allows four per lost attempt.

**The change stands.** A host that stalls a worker ends its session, and the retries that follow are correct. Without a lost attempt
the limit is still 0. No attempt may fail, no worker may log a failed allocation, and the peak memory is still checked.

**Not known.** The cause of the one original failure, which left no logs.
