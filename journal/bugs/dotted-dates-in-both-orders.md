# One file's dotted dates were read in both orders (NL5)

**Found by** the second clients tester (a model). 01.11.2026 became 1 November, and 01.14.2026 became 14 January.

**Cause.** Where day-first failed, month-first was tried.

**Fix.** Month-first with points needs `--date-order mdy`.

**Cost.** None.

**Test.** `dates_in_both_orders` in `tests/test_ingest_misreads.py` failed without the fix.
