# Parquet and Arrow times ignored the dataset's zone (NL1)

**Found by** the second clients tester (a model). Without `--timezone`, a later ingest stored zoneless times as UTC, while CSV
used the remembered zone.

**Cause.** The typed conversion got the command's options instead of the resolved ones.

**Fix.** It gets the resolved ones.

**Cost.** None.

**Test.** `test_typed_times_use_the_zone_that_the_dataset_remembers` in `tests/test_ingest_misreads.py` failed without the fix.
