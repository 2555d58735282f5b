# A new leader's page reported every worker as down (PG6)

**Found by** the status page tester (a model). It lasted one refresh.

**Cause.** The leader had not heard from the workers yet.

**Fix.** `/v1/cluster` has `is_inventory_pending` for at most its first 5 s, and the page then says that it waits.

**Cost.** None.

**Test.** `test_a_new_leader_raises_no_alarm_before_the_workers_report` in `tests/test_status_page.py` failed without the fix.
