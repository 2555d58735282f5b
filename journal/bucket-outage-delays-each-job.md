# An unreachable bucket delays `batch repair` for each job

**Found by** the exports tester (a model).

**Symptom.** With five jobs, the command has reported no error after 400 s. Release 0.4.0 exits with status 1 after 20 s.

**Cause.** An endpoint that has never answered is now retried for two minutes. `read_published_options`, `export_batch` and the final
check each send a request per job, and continue after its failure.

**Fix.** The first failed read of a manifest [ends the command](read-error-changes-repair-format.md), after two minutes of retries.

**A later outage** still cost the retries of each remaining job. Now a job's failed request is followed by one listing of the output, and the command
ends if that fails too. A running batch can then be continued by [`batch wait`](bucket-outage-names-no-remedy.md). The command still tries to release the lock of each job that it is exporting, which costs that job's retries.

**Tests.** In `tests/test_bucket_requests.py`: `a_repair_ends_early_if_every_request_fails` and `an_outage_during_the_final_check_ends_the_command_at_its_first_job`,
which failed without the second fix.
