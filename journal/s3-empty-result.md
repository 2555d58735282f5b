# An empty response with status 200 counted as a success (LD8)

**Found by** the leads tester (a model). A response to UploadPartCopy that ended after its XML declaration stored an empty ETag in the
assembly, and no repeat or repair could publish the export.

**Cause.** The SDK parses such a body as a result without elements.

**Fix.** `classify_response` in `src/cli/s3/s3_retry.h` judges each response with its body, and one loop retries for about two minutes.
It requires an element of the result in copies, completions, new uploads, listings and deletions. An empty listing had hidden every object.

**Cost.** Deletions no longer use the quiet mode, whose response has no element to require.

**Test.** `test_a_copy_with_an_empty_result_is_retried`, `test_an_empty_listing_response_hides_no_object` and
`test_a_transient_failure_is_retried` in `tests/test_bucket_requests.py`.
