# A request that took over 3 s was repeated until the command failed

RV7, found by the review tester (a model). The results of 100 top-10,000 jobs could not be read.

**Cause.** The client could not tell a busy leader from a paused one, and each retry started the work again.

**Fix.** The server sends `102 Processing` for each second in which the handler's thread used CPU time, and received
bytes restart the client's timeout. A paused leader or a blocked handler sends nothing, so a failover is as fast as
before. Doubling the timeout was rejected, since it still repeats the work. Responses no longer go through the parser's
callback, which takes quadratic time on an array of objects.

**Cost.** A client waits for as long as the handler computes.

**Test.** `test_a_request_that_still_computes_is_not_repeated` in `tests/test_leader_limits.py`.
