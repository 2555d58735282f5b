# An ingest of many files ended a capped leader

The rest of OP1, found by the operations tester (a model). An ingest of 21,500 files under a cap of 32 MiB ran out of
memory inside the catalog change, which ends the process.

**Cause.** Nothing compared a request with the cap.

**Fix.** The HTTP server refuses a body whose parsing does not fit the cap, on every route. An ingest is refused before
its change is applied if its files do not fit beside the memory in use. Both errors name the cap that is needed.

**Cost.** The refusal comes at the commit, after the upload.

**Test.** `test_a_refused_ingest_succeeds_under_the_cap_that_the_refusal_names` in `tests/test_leader_limits.py`.
