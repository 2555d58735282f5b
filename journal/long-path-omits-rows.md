# A longer file lost its first rows beside a stored one with a long path (TC13)

**Found by** the clients tester (a model).

**Symptom.** With a path of over 512 bytes, `--skip-stored` stored only the later rows of another file that starts with the stored one.

**Cause.** The registry omits such a path, and the stored file was taken for rotated.

**Fix.** A version without a path is continued only by the file with its path key or inode.

**Cost.** Such a log is refused if it grows and is compressed between two ingests.

**Test.** `test_a_longer_file_beside_a_stored_one_with_a_long_path_is_refused` in `tests/test_ingest_version_history.py`.
