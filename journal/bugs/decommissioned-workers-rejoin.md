# Decommissioned workers joined again (OP2)

- **Found by** the operations tester (a model).
- **Symptom.** After the documented removal of whole hosts, their workers started again and took data, while `cluster status`
  omitted them. Deleting their directories lost 10 of 42 groups.
- **Cause.** A removal only deleted a key in etcd, and any heartbeat made a member. `hosts/HOST` was not rewritten for a host
  without processes.
- **Fix.** The catalog stores the members and the removed IDs (`WorkerRegistry`), so both survive `cluster recover`. A removal is
  acknowledged once it is recorded in two failure domains. The leader refuses a removed worker's heartbeats and storage
  reports. Every directory in `hosts/` gets the current layout.
- **Older clusters** stored no removal. The coordinator's configuration now lists the IDs that the layout has dropped. Such a
  worker may have rejoined and hold data, so it is admitted as draining, and removed once nothing depends on it.
- **Also checked.** A host that was dead during its removal; a command that is interrupted before it writes `cluster.json`.
  A refused worker idles instead of exiting, since an exit would make `cluster up` stop its whole host.
- **Not changed.** The scheduler counts a removed worker as silent until the next leader, which can lengthen its grace period.
  etcd's supervisors cannot read the catalog, so they count the workers of their configuration.
- **Cost.** Two fields and two changes in version 4 of the commit records. A removed ID can never be used again.
- **Tests.** `test_decommission.py`: `removed_worker_is_not_admitted_again`, `interrupted_decommission_is_repeated_after_a_restart`.
  `test_host_removal.py`: `directories_of_removed_hosts_stop_their_processes`,
  `workers_that_rejoined_under_a_release_are_drained_before_their_removal`. `test_faults.py`: `decommissioning`.
