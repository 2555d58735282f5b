# Unmounted disks counted as empty (OR3, N6)

**Found by** the operations tester (a model); N6 was a known issue that another tester (a model) reproduced. Ingests were acknowledged with
every copy below a mount point. The later mount hid them, and jobs aborted.

**Causes.** Without systemd nothing created `data/worker-I`, so the only mount table outside the disks was never written. It was also written
only at the start, and never if that path was a link. And a new mount over a directory with copies looked like a replaced disk.

**Fix.** The worker creates the directory, updates the table after each disk opens, and keeps it beside a link. A failed write is a warning and is
retried. Before it reports its first copy, it creates `has_stored_copy` there. From then on, an empty directory whose mount point is below the
recorded one is `failed`, and the error says how to get the files back.

**Rejected.** Refusing a listed disk on the root file system: `--disks` on one file system is documented, and is the same input until the mount.
Refusing every new mount: mounting the disks of a cluster that has stored nothing is ordinary setup.

**Cost.** Replacing a directory of the root file system by a real disk needs its files, or an empty `identity`. 0.4.0 ignores the new files.

**Not covered.** A worker without a list of disks has no mount table.

**Tests.** `test_absent_disks.py`: `a_host_does_not_take_its_unmounted_disks_for_empty_ones`, `a_mount_that_hides_copies_is_no_empty_disk`.
