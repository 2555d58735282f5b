# `NULL` became a device that joined components

**Found by** the clients tester (a model). A link table from a database had `NULL` for ports without a neighbor.

**Cause and fix.** The names of an absent device lacked SQL's `NULL`, Excel's `#N/A` and pandas' `<NA>`. Such rows are now skipped and counted.

**Unchanged.** R's `NA` is also the name of a region, as in `NA,EU`, so it stays a device. `write.csv(na = "")` avoids it.

**Test.** `is_no_device` in `tests/test_ingest_readings.py`.
