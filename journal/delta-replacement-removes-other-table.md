# `--replace` with one Delta table removes the other files of its batch

**Found by** the tester of the last fixes (a model).

**Symptom.** Two Delta Lake tables are stored in one `--skip-stored` batch, which is then replaced with only one. The other's rows are gone, with status 0.
0.4.0 does the same.

**Cause, by reading.** `is_whole_table`, from [another fix](delta-compacted-replacement-refused.md), bypasses the comparison of the file counts without checking that the batch
had only that table.

**Open.** No fix was tried, and no test is written yet.
