# The replacement of the first part of a log that 0.4.0 stored repeats rows

**Found by** the ingest tester (a model).

**Symptom.** 0.4.0 stored a log in two batches. A corrected copy of the whole log replaces the first batch, and the second batch's rows are stored twice. It shows if the correction changes the first row, or if the log has grown again since the upgrade.

**Cause.** `check_replaced_files` finds the log only by the input's first-record entry, which a later growth overwrites.

**Fix.** The check no longer depends on the input. The index has the digest of each file and of the records that its batch stored, and digests are additive. Their difference is the digest of the
version that a batch continued (`find_unnamed_continuation`). If several logs grew in one batch, or a column was added, the difference matches no file, and a longer file at the same path counts instead.

**Cost.** The listing of the index has a hash of each path. A batch of 0.4.0 can be refused if its file was later overwritten by a longer one, in a batch in which several other logs grew.

**Open.** A log that was also renamed in such a batch is recognized only by its first record, as before. So is any log under a leader of 0.4.0.

**Test.** `test_only_a_batch_without_a_part_of_a_log_is_replaced` in `tests/test_upgrade_registry.py`.
