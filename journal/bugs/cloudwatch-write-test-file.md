# A CloudWatch export directory was refused (IN9)

**Found by** the input tester (a model). AWS puts the file `aws-logs-write-test` in it.

**Cause.** Every visible file was read.

**Fix.** That name is skipped like a temporary file, with the same note.

**Cost.** None.

**Test.** `test_write_test_file_of_a_cloudwatch_export_is_not_read` in `tests/test_ingest_misreads.py` failed without the fix.
