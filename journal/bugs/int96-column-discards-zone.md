# One INT96 column made every zoneless time of a Parquet file UTC (PL7)

**Found by** the third clients tester (a model).

**Cause.** The zone was a property of the table.

**Fix.** The reader gives only INT96 columns the zone UTC.

**Cost.** An INT96 time that is stored in a string column now ends in `Z`.

**Test.** `test_only_int96_times_ignore_the_zone_that_the_dataset_remembers` in `tests/test_ingest_misreads.py` failed
without the fix.
