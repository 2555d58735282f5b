# A rolled-back catalog was served after 5 s (K8)

**Found by** a review of the journal, and reproduced by the history and operations testers (models).

**Symptom.** On two machines, one returned with an old disk while the other was down. A job counted 10 of 110 acknowledged records.

**Cause.** After a restart of etcd, the leader waited 5 s for all recorders and then did without one failure domain. A change can be on
only two recorders, and whatever rolled etcd back can have rolled back the other one. Also, the reports of decommissioned workers, which
a rolled-back etcd lists as members, counted towards half of the configured workers.

**Fix.** The leader waits for every recorder, without a timeout. It counts configured workers by name, from the configuration as it is
when the leader starts.

**Also checked.** `cluster recover` already needed every recorder. The other use of the 5 s, `is_inventory_pending`, confirms no history.
Letting four of five recorders suffice was rejected on paper: three of the four can have been down at the acknowledgement.

**Cost.** If most etcd members have restarted and a recorder is down, a new leader serves nothing until it returns or
`cluster recover --force`. With 10 of 1,000 machines down that is about 5% of cold starts, by arithmetic, and with a rack down all of
them. A rollback of every copy still cannot be noticed.

**Tests.** `test_rollback_of_one_of_two_machines_is_not_served_while_the_other_is_down` and
`test_decommissioned_workers_do_not_confirm_a_rolled_back_catalog`. Two older tests relied on the timeout, and now pass `--force` in their
set-up: `test_stored_sort_aborts_when_a_rollback_is_detected`, and the one that is now
`test_cold_start_proceeds_without_other_workers_and_if_forced_without_a_recorder`.
