# A second copy of a reloaded Delta Lake file is skipped

**Found by** the Delta Lake tester (a model).

**How it shows.** A stored file is deleted, and its rows are appended twice. `--skip-stored` skips both files and exits with status 0, so the dataset
has the rows once and the table twice. Without the deletion, an equal file is stored. 0.4.0 has the rows three times.

**Cause.** `is_content_stored` lets one removed file account for any number of current ones.

**Proposed fix.** Skip one current file for each removed one with those records, and store or refuse the others.

**Test.** `test_a_second_copy_of_a_reloaded_file_is_not_skipped` in `tests/test_open_table_finds.py`, an expected failure.
