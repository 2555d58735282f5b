# unmatched_examples had values of no record (JB11)

**Found by** the jobs tester (a model). With `net_by: "columns"`, other columns were shown as zeros.

**Cause.** Every column of the schema was formatted, although the sort had not read it.

**Fix.** Only the columns that it read are.

**Cost.** None.

**Test.** `test_unmatched_example_has_only_values_of_its_record` in `tests/test_job_values.py` failed without the fix.
