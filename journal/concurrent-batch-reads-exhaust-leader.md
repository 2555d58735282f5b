# Concurrent reads of an ended batch exhausted a capped leader (N32, in part)

**Found by** the limits tester (a model), and earlier by the tester of the memory fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, sixteen concurrent reads of an ended batch of 1,500 jobs failed with "out of memory",
or restarted the leader.

**Cause.** Each read loaded its own copy, and checked it against the whole cap.

**Fix.** Ended batches that exceed a handler's share of the memory are used by one thread at a time, from the load until the response
is built. Sharing one loaded copy would not cover reads of different batches.

**Cost.** Such reads wait for each other, and get status 503 after 30 s.

**Still open.** No check covers request bodies beside admitted plans. [The catalog's growth](catalog-outgrows-capped-leader.md) has one.

**Test.** `test_concurrent_reads_of_a_large_ended_batch_restart_no_leader` in `tests/test_server_bounds.py`.
