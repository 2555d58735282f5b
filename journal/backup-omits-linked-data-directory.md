# The host backup has no data if `data` is a symbolic link

**Found by** the readers and disks tester (a model).

**How it shows.** A host runs with `/var/lib/tercet/data` linked to another file system. The backup command of `docs/operations.md` exits with status
0, but archives only the link. The cluster that is restored on new machines starts without any dataset.

**Cause.** `list_paths` resolves `/var/lib/tercet` and the links in `data/`, but not `data` itself.

**Fix.** It resolves `data` too, and `credentials`, which had the same fault. A linked `config` does not start. A linked `export` is no part of the
cluster's state, and must not be erased.

**Test.** `test_backup_procedures.py`: `the_host_backup_restores_the_target_of_a_link`.
