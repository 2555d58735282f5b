# After a hard link to a stored file, a longer file loses its first rows (CN16)

**Found by** a clients tester (a model).

**Symptom.** 50 of 150 rows were stored, with exit status 0.

**Cause.** "Unchanged at its own path" compared the status, which covers the inode's change time.

**Fix.** It compares the size and sampled bytes. Skipped copies and renamed files are recorded with their inodes, and a
longer file continues a stored one only if one of those has changed or gone.

**Cost.** One registry entry per skipped copy, up to 64 per first record.

**Test.** `test_a_longer_file_beside_one_with_the_stored_bytes_is_refused` in `tests/test_ingest_file_rules.py`.
