# `--move-control` put two control hosts into one rack (OP22)

- **Found by** the operations tester (a model).
- **Symptom.** The move succeeded, and losing that rack stopped the cluster.
- **Cause.** Every move skipped the rack check, because three control hosts in one rack need two moves.
- **Fix.** A move checks the target's rack.
- **Cost.** None.
- **Tests.** `test_host_removal.py`: `control_host_does_not_move_into_the_rack_of_another`, `control_hosts_leave_a_shared_rack_one_at_a_time`.
