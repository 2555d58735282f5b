# A request to a bucket that does not respond is retried for 24 minutes (CL4)

**Found by** the clients tester (a model). Against an endpoint that accepts connections and stays silent, one request failed after 1,416 s instead of two minutes.

**Cause.** `retry_request` counted 85 retries, and ignored that each attempt can take 15 s.

**Fix.** It retries for two minutes from the first failure. The last attempt starts after that time, so neither a long transfer nor a pause of the client uses up the retries.

**Cost.** A silent endpoint takes up to three more attempts of 15 s than one that refuses connections.

**Test.** `the_retries_of_a_silent_endpoint_end_by_their_timeout` in `tests/test_bucket_requests.py`. It shortens the timeout by a variable of the test build,
which the earlier programs lack, so only the tester's script showed the failure.
