# A moved control host exits after one timeout

**Found by** reviewer of the tests (a model). While one control host had its old directory, a pause of the other for 1.5 s ended
the moved host's supervisor.

**Cause.** The stale supervisor was then the only one that answered.

**Fix.** A running process ignores supervisors with an earlier configuration. They still delay its start and its rejoin, since the
former host may serve with them.

**Cost.** None.

**Test.** `test_a_control_host_with_its_old_directory_does_not_stop_a_moved_one` in `tests/test_control_move.py`.
