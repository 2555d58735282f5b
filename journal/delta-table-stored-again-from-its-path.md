# A Delta Lake table was stored again on another host, or after its conversion (TC15)

**Found by** the clients tester (a model).

**Symptom.** `--skip-stored` doubled each appended file.

**Cause.** Another host, or another order of partition fields, gives a file another path key. It was then taken for a second append of a current file's rows, although that file was itself.

**Fix.** A file is a repeat if a version with its records has its own path.

**Cost.** None.

**Test.** `test_a_table_at_the_same_path_of_another_host_is_skipped` and `test_a_stored_directory_that_is_converted_to_a_table_is_skipped` in `tests/test_ingest_delta_reloads.py`.
