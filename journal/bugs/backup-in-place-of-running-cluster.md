# A backup at the path of a renamed, running cluster receives its writes (WO2)

**Found by** tester of the control-plane fixes (a model). All copies of an acknowledged segment were stored in the backup. Jobs on
the original aborted, and the backup refused to start.

**Cause.** Servers open files by path, and a worker compares its directories with their paths only every 2 s.

**Fix.** A worker makes that comparison after it stores each segment, before it confirms the copy.

**Commit records** could still reach the backup, which then refused to start. The worker's position and checkpoint, and the leader's
position file, are now written only after the same comparison. The leader only logs a failure, since it would restart with the backup's
configuration.

**Cost.** Two `stat` calls per stored segment.

**Test.** In `tests/test_directory_copies.py`: `test_a_backup_in_place_of_a_running_cluster_gets_no_acknowledged_segment`, and
`test_a_backup_in_place_of_a_running_cluster_opens`.
