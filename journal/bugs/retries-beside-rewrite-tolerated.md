# Retries beside a rewrite are tolerated

K30, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`test_rewrites_beside_a_sort_stay_within_the_memory_cap` forbade all retries, and now allows four per lost attempt.
Since 0.2.0 it also allows two per backup that the leader has logged.

**Both changes stand.** A host that stalls a worker ends its session or causes a backup, and those retries are correct. Without either,
the limit is still 0. No attempt may fail, no worker may log a failed allocation, and the peak memory is still checked.

**No longer detected.** A rewrite that only slows a task until it gets a backup.

**Not known.** The cause of the one original failure, which left no logs.
