# A restored Delta Lake file is added to the batch that replaced it

**Found by** the Delta Lake tester (a model).

**How it shows.** A table is ingested, compacted or overwritten, and ingested with `--replace`. After a RESTORE of the first version and an append, a
plain ingest exits with status 0 and stores the first rows again. 0.4.0 does the same.

**Cause.** `check_files_not_grown` exempts any file whose path the registry knows, also if its batch was replaced. The leader accepts a repeat of
such a batch.

**Fix.** A path without live records no longer exempts a file if the dataset has a file that the table removed from its partition. Requiring live
records of every rewritten file would also refuse a compacted table after the undo of its batch.

**Test.** `test_a_restored_file_is_not_added_to_its_replacement` in `tests/test_ingest_delta_history.py`.
