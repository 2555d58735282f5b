# Converting a host with two workers could leave one without a disk (OR7)

- **Found by** the operations tester (a model). Each worker had a `failed` disk, and after an outage one held both.
- **Cause.** `cluster init` cannot see a host's links, so it could assign one worker's link target to the other. Each worker also kept its own link.
- **Fix.** A starting worker reads the host's `cluster.json`. It omits listed disks that another worker of the host links to, and takes the one that it links to itself.
  This also corrects a host that 0.4.0 converted. A worker that is left without a listed disk uses `data/worker-I`.
- **Cost.** On a host with such links, a worker's start resolves the other workers' links.
- **Test.** `test_listed_link_targets_stay_with_their_workers` in `tests/test_backup_procedures.py`.
