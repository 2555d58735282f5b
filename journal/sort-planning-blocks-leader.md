# Planning many sorts blocks other jobs (WK1, WK2, open)

**Found by** tester of the documented limits (a model). Planning 10,000 filtered sorts for 32 MiB workers takes 8 minutes and
blocks some other jobs. A new leader repeats it before it serves jobs.

**Cause.** From reading: `SortPlanner::add_job` tries every earlier family, while the submission holds a lock that other batch IDs
share.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
