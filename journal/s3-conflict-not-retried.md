# One status 409 failed an export (LD10)

**Found by** the leads tester (a model). `ConditionalRequestConflict` for the manifest gave "another export is writing".

**Cause.** Status 409 was handled like 412, although S3 documents it as a reason to retry.

**Fix.** `classify_response` in `src/cli/s3/s3_retry.h` judges each response with its body, and one loop retries for about two minutes.

**Test.** `test_a_transient_failure_is_retried[conflict]` in `tests/test_bucket_requests.py`.
