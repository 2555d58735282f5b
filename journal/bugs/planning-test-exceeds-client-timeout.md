# A planning test can exceed its client's timeout (YP3)

**Found by** tester of the planning fixes (a model), with an injected delay of 75 s.

**Cause.** `test_other_batches_are_served_during_planning` blocked a client with a timeout of 60 s during 1,000 requests.

**Fix.** The blocked submission is an HTTP request without a timeout, and the deletions share one connection.
