# The errors of single keys in a deletion were not retried (RV6)

**Found by** the review tester (a model). DeleteObjects answered with status 200 and `SlowDown` for each key, and the export failed with
its old parts and markers in place.

**Cause.** The SDK's retries see only the status.

**Fix.** `classify_response` in `src/cli/s3/s3_retry.h` judges each response with its body, and one loop retries for about two minutes.
A retry sends only the keys that failed.

**Test.** `test_a_transient_failure_is_retried[throttled_keys]` in `tests/test_bucket_requests.py`.
