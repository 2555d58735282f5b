# Listings and concurrent reads exhausted a capped leader (YM3)

**Found by** the tester of the memory fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, a listing of about 10,000 batches failed with "out of memory". One of 20,000 restarted
the leader. The client retried for 60 s, which caused about 48 restarts and aborted an unrelated running batch. Sixteen concurrent
reads of an ended batch of 1,500 jobs failed too, or restarted the leader.

**Cause.** `list_batches` built and copied a JSON tree without a memory reservation. Each read of an ended batch checked its own copy
against the whole cap.

**Fix.** A listing is paged, at a tenth of the usable memory. Ended batches that exceed a handler's share of the memory are used by one
thread at a time, from the load until the response is built. Sharing one loaded copy would not cover reads of different batches.

**Tests.** `test_the_smallest_leader_lists_all_one_off_queries_and_evicts_some_for_a_large_batch` and
`test_concurrent_reads_of_a_large_ended_batch_restart_no_leader`, in `tests/test_small_leader.py`.
