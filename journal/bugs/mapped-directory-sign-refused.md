# `--map sign=op` could not name a directory for a CloudWatch CSV (PL15)

**Found by** the third clients tester (a model).

**Cause.** The field was required before the fields of directories were added.

**Fix.** The field is optional there, as for JSON. A row with neither it nor the directory is still an error.

**Cost.** None.

**Test.** `test_sign_of_a_cloudwatch_table_is_mapped_from_a_directory` in `tests/test_ingest_misreads.py` failed
without the fix.
