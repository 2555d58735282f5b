# The undo of an early part of a log that 0.4.0 stored goes unnoticed

**Found by** the registry tester (a model).

**Symptom.** 0.4.0 stores [1, 2], and then the growth to [1, 2, 3]. The first batch is undone. With [1, 2, 3, 4], `--skip-stored` leaves [3, 4], with status 0.

**Cause.** 0.4.0 overwrote the first version, so the registry has neither its batch nor its length.

**Open.** The first batch's digest is in the index while it is remembered, but only under its length and checksum. Finding it takes a lookup per row of each
grown file of 0.4.0, or a listing of the whole index. Neither was built. For the same reason, a duplicate that 0.4.0 stored, and its retraction of a file in
several files, are not counted.

**Test.** `test_the_undo_of_the_first_part_of_a_log_is_noticed` in `tests/test_upgrade_registry.py`, an expected failure.
