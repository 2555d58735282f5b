# `--replace` with one Delta table removes the other files of its batch

**Found by** the tester of the last fixes (a model).

**Symptom.** Two Delta Lake tables are stored in one `--skip-stored` batch, which is then replaced with only one. The other's rows are gone, with status 0.
0.4.0 does the same.

**Cause, by reading.** `is_whole_table`, from [another fix](delta-compacted-replacement-refused.md), bypasses the comparison of the file counts without checking that the batch
had only that table.

**Fix.** The batch's entry has the file count of each of its tables, by the table's ID, so that a moved table still matches. A whole table stands for exactly its own files of the batch, and the other files
are compared by their number. So a table that has gained files does not stand for another one either.

**Cost.** 16 bytes per table. A batch that was stored without these counts is compared by its total, so after a compaction it needs `dataset undo`.

**Test.** `test_one_table_does_not_replace_a_batch_of_two` in `tests/test_ingest_delta_history.py`.
