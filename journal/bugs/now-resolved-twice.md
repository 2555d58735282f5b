# A repeated deletion resolved 'now' again

`dataset delete --where "time < 'now'"` was repeated after a failover, and also removed records that were ingested meanwhile.
So did an HTTP request to expire.

The CLI resolved the time of an expiry itself, which helped no HTTP client. A time in the response that the client sends back would be lost
with the first response. So the leader stores the time under the request's hash before it starts or answers, and the CLI's case is deleted.
Only a request that may have a relative time pays this write.

**Test.** `test_now_is_resolved_once_across_a_failover` in `tests/test_dataset_changes.py`.
