# Two hosts with one spool path share registry entries (N50)

**Found by** a review of the journal and the docs (by a model).

**Symptom.** One host's file was refused as an edit of the other's, lost its first rows, or hid an edit.

**Cause.** A path had no host.

**Fix.** A version has its host, inode and directory, and another host gets its own entry for the path. The host name
alone was rejected: a container has a new one in each run, and hosts can share a mount. Clones of one disk image whose
spool directory is in the image still count as one host.

**Cost.** It needs feature version 7.

**Test.** `test_two_hosts_have_other_files_at_one_path` in `tests/test_ingest_file_rules.py`.
