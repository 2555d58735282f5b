# A follower stores the other files of a refused Delta reload

**Found by** the ingest tester (a model).

**Symptom.** A stored file is deleted, and its rows are reloaded as two files in another partition, whose column is dropped. `--skip-stored` refuses both. `--follow` reports only the file with the first record as bad, and stores the other's rows again.

**Cause.** `find_reloaded_files` marks only the files that have the source's first record, and not the others of their commit. The follower omits the bad file and continues.

**State.** Open, no fix tried.

**Test.** `test_a_follower_stores_no_file_of_a_refused_reload` in `tests/test_open_table_finds.py`, an expected failure.
