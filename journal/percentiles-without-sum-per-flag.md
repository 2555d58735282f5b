# `percentiles` had no flag for `sum_per`

**Found by** a usage tester (a model). The manual says that each kind's command takes the job's fields as flags.

**Cause and fix.** Flags had no type for an object. `--sum-per` takes `KEY=VALUE` pairs, which the planner checks as it does a manifest's.

**Test.** `has_a_flag_for_sum_per` in `tests/test_client_values.py`.
