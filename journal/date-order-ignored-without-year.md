# `--date-order` was ignored for dates without a year

**Found by** the clients tester (a model). `05/01 10:00:00` with `--date-order dmy --year 2026` was stored as 1 May.

**Cause.** The only format without a year was Argus's, and had no order.

**Fix.** Both orders exist, and an ambiguous date needs the option as one with a year does. Only Argus's files default to the month first.

**Test.** `date_order_applies` in `tests/test_ingest_readings.py`.
