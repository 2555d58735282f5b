# An unset end time was refused (IN14)

**Found by** the input tester (a model). pmacct writes it as the epoch in local time, such as `1969-12-31 16:00:00`.

**Cause.** The start time's range check applied to it.

**Fix.** An end time may be up to a day before the epoch, and gives a duration of 0.

**Cost.** None.

**Test.** `end_at_local_epoch` in `tests/test_ingest_misreads.py` failed without the fix.
