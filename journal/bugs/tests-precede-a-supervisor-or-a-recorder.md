# Two tests read asynchronous state without a wait

**Found by** test auditor (a model), by reading. Neither was seen to fail.

**Cause.** `test_a_killed_process_stays_down_until_it_is_started` waited for etcd's exit, but the status is `recovering` until its
supervisor has exited too. `test_a_running_recorder_replaces_its_damaged_copy` read three recorders' files after a receipt that
needs only two.

**Fix.** The first waits for the supervisor's exit, and the second for the three files.

**Cost.** None.

**Test.** Those tests, whose assertions are unchanged.
