# A follower refused only the first file of a Databricks table

**Found by** the tester of the input fixes (a model). The other files were stored, a replaced one among them.

**Cause and fix.** The directory was remembered as plain before its check, and a follower continues after an error. It is now remembered after the check.
The cache of table directories had the same order.

**Test.** The case `commit_markers` of `test_a_bad_subdirectory_does_not_stop_the_other_files`.
