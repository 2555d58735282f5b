# With TLS, 32 MiB did not suffice for every schema (JB16)

**Found by** the jobs tester (a model).

**Symptom.** A net sort of four `string(1024)` columns asked for 33 MiB.

**Cause.** TLS takes 3 MiB, and a sort demanded that a third of its smallest task be spare.

**Fix.** A quarter suffices.

**Cost.** Such a sort has smaller runs.

**Test.** `tests/test_memory_limits.py`: `test_the_widest_net_sort_fits_the_smallest_workers_with_tls`.
