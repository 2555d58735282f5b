# A test of `drop` waits for quarantined files

**Found by** lead developer (a model). `test_groups_survive_undo_expiry_an_empty_disk_and_a_new_leader` timed out once, with two
segments in `quarantine/`.

**Cause.** The leader was killed before it had deleted the files that an undo replaced. Its successor does not know them, and
keeps such files for a day, as documented.

**Fix.** The test exempts the files that existed at the failover and were in quarantine before the drop. None of them may belong
to a group that was live after the failover.

**Cost.** None.

**Test.** That test, in `tests/test_storage_groups.py`.
