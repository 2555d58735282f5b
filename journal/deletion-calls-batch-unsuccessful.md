# `dataset delete` called a successful batch unsuccessful

**Found by** a tester (a model). The note counted an export to local directories among the running or unsuccessful batches.

**Cause.** Its text predates the snapshots that are held for a repair.

**Fix.** It names both reasons.

**Cost.** None.

**Test.** `test_a_deletion_calls_no_successful_batch_unsuccessful`.
