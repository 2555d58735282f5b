# Tests that had been narrowed (N61-N68)

**Found by** a review of the changed tests (a model).

| ID | Narrowing | Now |
| --- | --- | --- |
| N61 | Less free space hid an abort. | [Fixed](grouped-spills-fill-disks.md). `disk_budget: a_grouped_output_near_the_limit_succeeds_or_is_refused` covers 2.7 to 3.5 shuffles. |
| N62 | No reader could notice a failed disk first. | `recovery_orders: a_reader_notices_a_failed_disk_before_its_worker_does` has that order. It checks the rows, and not which workers the leader then avoids. |
| N63 | The partial recovery had `rounds: 6`. | It has the default budget again. |
| N64 | Faults met no moved scan units. | `recovery_orders: a_worker_is_lost_after_scan_units_have_moved` |
| N65 | The thirty nights had no sort that fails on unmatched retractions. | That sort runs each night again, and the oracle decides whether it must fail. |
| N66 | No test met the aftermath of a fault. | `test_nights.py` has 30 faults on one cluster, and each case of `test_single_crashes.py` two per stage. |
| N67 | No retry without a fault is strict only with a longer heartbeat timeout. | Unchanged. A host's stall equals a pause, and the case is strict unless the leader has logged lost attempts. |
| N68 | Snapshots had no expected failure. | `test_open_recovery.py` has it. |
