# 10,000 percentiles of a wide string are refused (WK6, open)

**Found by** tester of the documented limits (a model). 10,000 ranks or percentiles of a `string(1024)` column are refused,
without a cap that would do.

**Cause.** From reading: The refusal comes from `quantiles/order_planner.cpp`, also on 4 GiB workers.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
