# A switched symbolic link makes the registry skip a file (CN1)

**Found by** a clients tester (a model).

**Symptom.** The old target of the link was never stored.

**Cause.** The status came from the resolved path, and the records from the link.

**Fix.** The records come from the resolved path too. After every read, both paths must still have that status, or the
same inode with appended bytes. Otherwise the ingest starts again. This also covers links to directories, and ingests
without `--skip-stored`.

**Cost.** A file that is rotated during a plain ingest restarts it, or fails it if the input also has a pipe.

**Test.** `test_a_link_is_switched_after_the_listing` in `tests/test_ingest_file_rules.py`.
