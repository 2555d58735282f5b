# A rerun overwrote another job's export (CL22)

**Found by** the client tester (a model).

**Symptom.** A job failed for repeating a name. `batch rerun --output` ran it, and replaced the first job's export.

**Cause.** The rerun's manifest held only the failed job, so its name was unique there.

**Fix.** `select_manifest_jobs` marks such a job with `has_repeated_name`, so it fails in every rerun with the original
error. Omitting it was rejected, because the rerun would exit 0 although the job never ran.

**Also checked.** A repair keeps the whole manifest.

**Cost.** None.

**Test.** `test_rerun_does_not_run_a_job_that_repeated_a_name` in `tests/test_reused_run_ids.py`.
