# Waiting outputs fragmented a worker's heap

Found by a model that tried the documented limits. With about 650 batches that waited for their exporters, three workers of
32 MiB failed their tasks with "out of memory", and a small job got no answer. Their peak resident memory was 16 MB.

**Cause.** A task's buffers below 128 KiB came from `aligned_alloc`. In glibc 2.36 it needs a free block larger than the
request, so it cannot reuse a freed buffer between the small objects that a waiting output keeps. `malloc_trim` releases
the pages of such a gap, but `RLIMIT_DATA` still counts them.

**Fix.** `allocate_zeroed` aligns a block from `malloc` itself.

**Cost.** 64 bytes per buffer.

**Test.** `test_hundreds_of_waiting_outputs_and_parts_fit_the_smallest_workers` in `tests/test_memory_limits.py`.
