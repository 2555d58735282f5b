# A bucket's outage leaves a batch running, and the error names no remedy (EX7)

**Found** by an export tester (a model), in unreleased code. The command printed only `cannot list s3://...`, and `batch rerun` refused the running batch.

**Cause.** Since [an outage ends the command](bucket-outage-delays-each-job.md), the jobs no longer fail. They wait for a client, as after any interrupted export.

**Fix.** The error names `batch wait` and `batch cancel` with the batch's ID. Failing the jobs instead would discard their sorted rows.

**Cost.** The batch keeps its snapshot and shuffle until one of these commands runs.

**Test.** `the_advice_after_an_outage_completes_the_batch` in `tests/test_bucket_requests.py`.
