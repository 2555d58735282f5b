# A long list in `dataset delete` exhausted the workers' memory (SG5)

**Found by** the storage tester (a model).

**Symptom.** On workers of 32 MiB, `url in (...)` with 12,000 values of a `string(1024)` column failed with "out of memory" after a
minute of retries. Sorts of another dataset aborted meanwhile.

**Cause.** The leader checked only the filter's syntax, and a storage task compiles it outside every budget.

**Fix.** The leader refuses a filter that takes more than 1/32 of the cap of a worker that is up, which is the proportional part of the
allowance for overhead. The message names a sufficient cap. A worker runs one storage task at a time.

**Cost.** A larger filter could succeed on an idle cluster, and must now be divided among several deletions.

**Test.** `test_a_deletion_filter_beyond_the_memory_of_the_workers_is_refused` in `tests/test_server_bounds.py`.
