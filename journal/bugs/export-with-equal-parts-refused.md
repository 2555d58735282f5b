# An export with a frequent record could not be ingested (NL14)

**Found by** the second clients tester (a model). The message advised removing a part.

**Cause.** Parts that hold equally many copies of one record were taken for a repeated file.

**Fix.** Parts of one export are not compared with each other.

**Cost.** None.

**Test.** `test_export_with_equal_parts_is_ingested` in `tests/test_ingest_misreads.py` failed without the fix.
