# An unreachable bucket delays `batch repair` for each job

**Found by** the exports tester (a model).

**Symptom.** With five jobs, the command has reported no error after 400 s. Release 0.4.0 exits with status 1 after 20 s.

**Cause.** An endpoint that has never answered is now retried for two minutes. `read_published_options`, `export_batch` and the final
check each send a request per job, and continue after its failure.

**Fix.** The first failed read of a manifest [ends the command](read-error-changes-repair-format.md), after two minutes of retries.

**Limit.** An outage that starts after those reads still costs the retries of each remaining job.

**Test.** `test_a_repair_ends_early_if_every_request_fails` in `tests/test_bucket_requests.py`.
