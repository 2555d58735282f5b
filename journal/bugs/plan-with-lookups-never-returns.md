# `plan` with lookups never returned

JB17, found by the jobs tester (a model). With 400 filters on a table of 100,000 prefixes, `plan` failed after 60 s and
the leader grew to 11 GB.

**Cause.** Planning outlasted the client's timeout, and the leader planned every retry concurrently.

**Fix.** The interim responses of [slow-requests-are-repeated.md](slow-requests-are-repeated.md). `plan` reserves memory
as a batch does, and time pruning parses each filter once instead of twice.

**Cost.** Each job still has its own copy of the address set, so such a plan remains slow. The sets, at most 256 MiB,
are expanded before the memory check.

**Test.** `test_a_request_that_still_computes_is_not_repeated` in `tests/test_leader_limits.py`.
