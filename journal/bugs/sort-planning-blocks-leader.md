# Planning many sorts blocked other jobs (WK1, WK2)

**Found by** tester of the documented limits (a model). Planning 10,000 filtered sorts for 32 MiB workers took 8 minutes and
blocked some other jobs. A new leader repeated it before it served jobs.

**Cause.** `SortPlanner::add_job` tried to add each sort to every earlier family, and small workers leave thousands of families that
have no memory for another member. Meanwhile the submission held one of 251 locks that all batch IDs shared, and the lock on the disk space for output.

**Fix.** A sort tries only the latest four families of its order that are not full. Each batch ID has its own lock. A batch whose jobs with
output all have filters reserves no space, and no longer takes that lock. The other kinds plan 10,000 jobs in under 2 s, and are unchanged.

**Cost.** A sort can miss an older family that had room for it. 10,000 sorts take 1 to 5 s of CPU. A new leader still spends that time
before it serves, and batches with unfiltered output are still planned one at a time.

**Test.** `tests/test_planning_time.py`.
