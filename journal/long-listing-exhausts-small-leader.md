# A long `batch list` exhausts a capped leader (YM3, open)

**Found by** the tester of the memory fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, a listing of about 10,000 batches fails with "out of memory". One of 20,000 restarts
the leader. The client retries for 60 s, which caused about 48 restarts and aborted an unrelated running batch. Limits up to 5,000 worked.

**Cause** (by reading). `list_batches` in `batch_routes.cpp` builds and copies a JSON tree without a memory reservation. The restart
probably comes from the tree's destructor, which allocates during unwinding. `check_load_memory` reserves nothing either, so 6 to 16
concurrent `batch show` commands for a large batch can fail too, and once restarted the leader. That case has no test.

**No fix was attempted.** The leader would have to serialize one summary at a time, or page the listing.

Expected failure: `small_leader: the_smallest_leader_lists_all_retained_batches`.
