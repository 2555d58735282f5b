# A version that is stored in full supersedes no earlier one

**Found by** the registry tester (a model).

**Symptom.** A log [7, 8] is stored, and then stored in full as [7, 8, 9, 10] with a new `--batch-id`. A new file [7, 8, 30] loses
its first two rows, with status 0. Release 0.4.0 does the same.

**Cause.** `remove_superseded_versions` considers only versions with `is_appended`.

**Fix.** A version records the checksum of the one that its file has grown from. An ingest with `--batch-id` sets it if the file starts with the last
version of its path. A file that has the earlier version's inode, which the later one lacks, still continues it.

**Cost.** Such an ingest reads a grown file twice.

**Test.** `ingest_version_history: a_new_file_starts_with_an_early_version_of_a_log_that_was_stored_in_full_again`,
`a_rotated_log_grows_after_another_with_its_start_was_stored_in_full`.
