# A second copy of a reloaded Delta Lake file is skipped

**Found by** the Delta Lake tester (a model).

**How it shows.** A stored file is deleted, and its rows are appended twice. `--skip-stored` skips both files and exits with status 0, so the dataset
has the rows once and the table twice. Without the deletion, an equal file is stored. 0.4.0 has the rows three times.

**Cause.** `is_content_stored` lets one removed file account for any number of current ones.

**Fix.** `check_reloaded_copies` counts the current files of the directory that have those records, and refuses those beyond the number of stored
versions. That costs a lookup for each file of the directory, only when a reloaded file is first skipped. The count needs the deleting commit.

**Test.** `test_only_as_many_reloaded_copies_are_skipped_as_were_stored` in `tests/test_ingest_delta_history.py`.
