# Slow replication of a stored part counted as a stall (XJ4)

**Found by** scheduling check tester (a model). A stored sort over a slow link aborted with "a running task does not advance".
Version 0.2.0 finished it.

**Cause.** The new stall detector reads a task's work count, which the copy to a peer did not increase.

**Fix.** Each copied chunk counts as progress, as it does for rewrites.

**Cost.** None.

**Test.** `test_stalls.py::test_slow_replication_of_a_part_is_no_stall`
