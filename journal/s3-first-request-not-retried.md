# A command's first S3 request was retried for only 5 s (CN14)

**Found by** the clients tester (a model). A command that started during a restart of the server failed.

**Cause.** An endpoint that had never answered was taken for a wrong one, and got seven retries.

**Fix.** Every request has the same retries.

**Cost.** A wrong endpoint fails after two minutes instead of 5 s. The process prints the error once, after seven retries.

**Test.** `test_a_transient_failure_is_retried[first_request]` in `tests/test_bucket_requests.py`.
