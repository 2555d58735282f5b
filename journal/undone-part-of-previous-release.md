# The undo of an early part of a log that 0.4.0 stored went unnoticed

**Found by** the registry tester (a model).

**Symptom.** 0.4.0 stores [1, 2], and then the growth to [1, 2, 3]. The first batch is undone. With [1, 2, 3, 4], `--skip-stored` left [3, 4], with status 0.

**Cause.** 0.4.0 overwrote the first version, so the registry has neither its batch nor its length.

**Fix.** The index still has the digest of each remembered file. The leader lists them, and the client replays those that equal a prefix of the log (`overwritten_versions.cpp`).
A range that they leave removed refuses the log.

**Cost.** Each growth of such a log reads the index, until the batch of 0.4.0 is forgotten. If the dataset has an undone batch or a retraction of 0.4.0, the log is read once or twice more per schema.

**No fix is possible** once the undone batch is forgotten, or under a leader of 0.4.0, which lacks the listing. The index then has the same entries whether that batch was undone or not. The records
do not tell either: `dataset delete` of 1 and 2 leaves the same ones, and must not stop the log.

**Test.** `test_the_undo_of_the_first_part_of_a_log_is_noticed` in `tests/test_upgrade_registry.py`.
