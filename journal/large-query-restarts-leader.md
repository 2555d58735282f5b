# One query restarted a capped leader (LM3)

**Found by** the limits tester (a model).

**Symptom.** `POST /v1/query` with 300,000 `values` restarted a leader of 32 MiB. The client's repeat aborted another token's batch.

**Cause.** The route copied the job's JSON tree several times before its first reservation. The routes for batches and plans check a
lower bound first.

**Fix.** The query route applies the same bound before any copy.

**Cost.** The job is formatted once more.

**Test.** `test_a_query_beyond_the_cap_is_refused_before_it_is_copied` in `tests/test_server_bounds.py`.
