# `--skip-stored` omitted a table's file with another's rows in another order

**Found by** the clients tester (a model). A Delta Lake table appended the same links again in another order, and the dataset got half of its rows.

**Cause.** A table's current files are all stored, even with equal records. But the stored file was looked up only by the new file's first record.

**Fix.** If the content is known and the first record is not, the client compares the checksums of the partition's current files.

**Rejected.** Storing every such file would double the rows of a table that was made from files already stored.

**Regression, fixed.** A second tester (a model) found that such a file failed each run after `add-column`, since it was replaced by its view in the earlier schema.
It is now kept whole.

**Still open.** The file is skipped, with a note, if the table has moved or its commit is only in a checkpoint.

**Test.** `test_skip_stored_stores_a_table_file_with_the_reordered_rows_of_another`.

**Cost.** In that case only, one registry lookup per current file.
