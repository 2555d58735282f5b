# `--replace` removed another file of its batch if the input had as many files (TC1)

**Found by** the clients tester (a model).

**Symptom.** Of a batch of two files, one was corrected and the other deleted from the spool. A third had arrived. `--replace` removed the deleted file's rows, with status 0.

**Cause.** Only the numbers of files were compared.

**Fix.** Once one file of the input has the path of a file of the batch, only those with such a path or start count. A part of a Delta Lake table counts for the batch's files in its partitions. A second tester (a model) found that a first version of this refused a repeated `--replace` and a corrected copy of the directory, and omitted tables (SP1, SP3, SP5). A replacement now also inherits the check (SP8), without its empty and equal files (TF3).

**Cost.** A mix of files at their own paths and corrected copies elsewhere is refused. If none is at its path, the numbers still decide.

**Regression (TF5),** found by the ingest tester (a model). Only the log told which files a partition had, so a rewritten one was refused once its commit had expired. It is open, with an expected failure in `tests/test_open_table_finds.py`.

**Failed attempt** (aeecb493). A batch's entry had a hash of its partitions, and all current files of exactly those replaced it. If another batch had a file in that partition too, and the rewrite had dropped its first row,
its other rows were stored twice (found by the ingest tester), so it was undone. Refusing only if a live batch has a file that has left those partitions is left to try.

**Test.** `test_a_new_file_does_not_stand_for_a_deleted_file_of_the_batch` and `test_a_rewritten_partition_of_two_batches_replaces_neither_after_the_commit_has_expired` in `tests/test_ingest_replacement.py`.
