# A capped leader refused jobs with small results (XJ2)

**Found by** scheduling check tester (a model). A leader of 1 GiB refused one heavy hitters job with `phi` 1e-6, and one of 64 MiB
refused totals by `protocol` with `limit` 10,000. Version 0.2.0 ran them.

**Cause.** The new admission estimate ignored the size limit of a heavy hitters result, and the number of possible groups.

**Fix.** The estimate uses both limits.

**Cost.** The estimate is still a worst case: under 64 MiB, 20 heavy hitters jobs with `phi` 1e-4 could return more than fits, and
are refused.

**Test.** `test_leader_limits.py::test_a_small_result_with_a_large_limit_is_not_refused`
