# The second run of a large batch ran out of memory (RC5)

**Found by** the recovery tester (a model).

**Symptom.** 900 `distinct` jobs succeeded on workers of 64 MiB. In the next run, their scans failed with "out of memory" until the
stall timeout.

**Cause.** The jobs' many small allocations grew the heap to tens of megabytes, and a few live blocks kept it mapped. `RLIMIT_DATA`
counts that, whereas the task budget does not. Large arrays took only mappings of their own, for which no room was left.

**Fix.** While freed heap exceeds an eighth of the cap at the start of a task, large arrays come from the allocator, which uses a free
block if it has one, and the page pool shrinks by as much. An array whose mapping fails goes the same way. Only if no free block holds
it, or no room is left for stacks, does the worker decommit freed heap.

**Rejected.** Decommitting before each task, as the leader does, leaks a page per block and is limited to 256 blocks per process. A
nightly batch would use those up.

**Cost.** In that state, arrays get neither pooled nor huge pages. Freeing a large array takes one more uncontended lock. Not measured.

**Test.** `test_a_repeated_batch_of_many_sketches_has_the_memory_of_its_first_run` in `tests/test_server_bounds.py`.
