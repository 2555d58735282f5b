# A corruption test waited for a file of a penalized worker

**Found by** test auditor (a model), by reading. `test_corrupt_shuffle_files_are_recomputed` then timed out when it ran twice on
one cluster, because `worker-0` wrote no shuffle file.

**Cause.** Its cluster is shared. A worker with a failed attempt or a damaged output gets no scan for 20 s, and an earlier test
injects a full disk into any one worker. The search could also pick an earlier test's file, or fail on one that was just deleted.

**Fix.** The test damages the first new shuffle file of any worker. The damage, the delay and the assertions are unchanged.

**Other places.** `measure_cold_reads` in `tests/test_scans.py` opened every file of the workers, although they delete scratch and
temporary files at any time. It now lists only the segments. It was not seen to fail.

**Cost.** None.

**Test.** That test, in `tests/test_task_faults.py`.
