# A test went on before its paused process had stopped

**Found by** test auditor (a model), by reading.

**Symptom.** On a loaded host, a busy worker still had a running thread after 225 of 500 calls of `pause_process`, for up to
48 ms. One of 500 copies of its data directory failed on a file that vanished. With the fix, both counts were 0.

**Cause.** `kill` returns before SIGSTOP is delivered, and a thread first completes its system call. Some callers waited, but
only for the main thread.

**Fix.** `pause_process` waits until every thread has stopped. `pause_processes` signals several processes before it waits.

**Tests.** Those that copy a paused process's files: `test_identity.py::test_a_copy_of_a_running_cluster_does_not_control_it`,
the callers of `copy_member` in `test_metadata.py`, and the `old_disk` fault.

**Other places.** `test_an_old_and_a_lagging_member_wait_for_the_third` waited until a paused member was not `up`. The pause
alone makes that true, while the supervisor can still report a quorum. It now resumes the member and waits for "no quorum".
No failure of it was seen.

`copy_disk` of the independent check only slept for 0.1 s after SIGSTOP. It now also waits for every thread, etcd's included.
