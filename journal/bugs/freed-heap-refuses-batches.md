# Freed heap makes a capped leader refuse every batch (YM2)

**Found by** tester of the memory fixes (a model). After large reads, a 32 MiB leader refused every new batch while one ran.

**Cause.** [Admission](burst-aborts-accepted-batches.md) needs unmapped memory for stacks, and glibc keeps freed heap mapped below a live block.

**Fix.** If freed heap takes a quarter of the usable memory, admission first allocates its large blocks and makes them `PROT_NONE`,
which `RLIMIT_DATA` does not count.

**Cost.** One page of each block stays mapped, so a process decommits at most 256 blocks. After that, or if no free block has 64 KiB,
it refuses batches as before.

**Test.** `test_freed_heap_does_not_refuse_a_batch_beside_a_running_one` in `tests/test_request_memory.py`.
