# A rerun said that an existing dataset does not exist (H15)

**Found by** the history tester (a model).

**Symptom.** One of a batch's two datasets was compacted. `batch rerun --all` failed its job as invalid.

**Cause.** The planner got no profile for a dataset whose snapshot was gone, as for a misspelled name.

**Fix.** The planning inputs list the datasets that exist now but are not readable at the batch's sequence. Their jobs
abort, and the error names `--current-data`.

**Also checked.** A dataset that was created, or dropped and created again, after the snapshot gave the same message.

**Cost.** None.

**Test.** `test_rerun_aborts_a_job_whose_snapshot_is_gone` in `tests/test_reused_run_ids.py`.
