# Two rounds reported one start time (K25, PG5)

**Found by** the independent checker (a model). Round 3 of a percentiles job covered round 2 on the status page.

**Cause.** A round starts with the scans that feed it, and both rounds read one scan.

**Fix.** A round starts no sooner than the previous one ends.

K25 also notes that undo and net compaction leave a dataset's summaries too large. The planner uses them as upper bounds, so that
was left as it is.

**Cost.** None.

**Test.** `test_rounds_of_a_job_do_not_overlap` in `tests/test_job_values.py` failed without the fix.
