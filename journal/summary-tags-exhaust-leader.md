# A capped leader failed the incremental jobs that it had admitted (IC11)

**Found by** the tester of incremental jobs (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, 77 of 100 incremental jobs of 49 percentiles over 60 days failed with "out of memory".

**Cause.** A job's bucket layout was copied as the tag of each slice, and again into each index entry. The index evicted the excess only
after all entries had been built.

**Fix.** A round holds such a tag once per demand. It builds entries only for the demands that fit into the index's memory, and the
other jobs keep no summaries.

**Rejected.** A higher estimate at admission would refuse batches over a few days, which fit.

**Cost.** None: the index could not hold those summaries before either.

**Test.** `test_a_capped_leader_finishes_the_incremental_percentiles_that_it_admits` in `tests/test_server_bounds.py`.
