# An incremental net sort exports half of a cancelled pair (CO1)

**Found by** core tester (a model).

**Symptom.** Two incremental sorts of one batch each lack a file. Job B's previous export is older than job A's, because
B was skipped or failed once. On some day, A's selected records cancel completely, and one half of a pair arrived between
the two exports. A succeeds, and exports that half: the retraction, or the cancelled record if its retraction came first.
With the default `on_unmatched`, A fails on a retraction that has its record.

**Cause.** A job with gaps clears `division.kept` (`src/jobs/reuse/sort_reuse.cpp`), so it joins any group and reads that
group's extent. `KeptRows` must reject the old rows instead, but its `days` lists only the days that have files. A day
that netted to nothing has none, so `remove_kept_rows` passes the rows of it that B needs.

**Fix.** A job with gaps still keeps its days without files out of its group's scan. Jobs whose previous exports have different snapshots then scan apart.

**Test.** `tests/test_incremental_sort_gaps.py`.
