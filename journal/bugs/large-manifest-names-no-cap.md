# A large manifest was refused without a cap

Found by a model that tried the documented limits. A leader with 32 MiB answered 10,000 `ranks`, `percentiles` or
`heavy_hitters` jobs with "out of memory", and named no cap.

**Cause.** The leader parsed the manifest before it estimated the batch's memory.

**Fix.** `run` and `plan` first check a lower bound, from the job count and the text's size. The cap that this names omits
the filters and results, so a second refusal can name a larger one.

**Test.** `test_the_smallest_leader_names_a_cap_for_the_largest_batch` in `tests/test_batch_admission.py`.
