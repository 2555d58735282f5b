# The status page did not list workers with disk problems first

**Found by** a tester of the status page (a model). Such a worker could be far down the list.

**Cause.** Only the state was compared.

**Fix.** They follow the workers that are not up.

**Cost.** None.

**Test.** `test_a_worker_with_a_failed_disk_is_listed_first`.
