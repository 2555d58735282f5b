# A former control host runs beside a stale one (WE1)

**Found by** tester of the follow-up fixes (a model). After b was moved to d, a and b started with their old directories. b and d
then displaced each other without end.

**Cause.** Each had one supervisor that agreed and one that disagreed, and nothing ordered the two configurations.

**Fix.** `cluster.json` counts the moves. A disagreeing supervisor with a higher count decides.

**Cost.** The field `control_move_count` in version 2 of `cluster.json`.

**Test.** `test_a_control_host_with_its_old_directory_does_not_stop_a_moved_one` in `tests/test_control_move.py`.
