# The mount table beside a link was read-only under systemd

**Found by** the readers and disks tester (a model), by reading the units.

**How it showed.** With `disks=` and a linked `data/worker-I`, the worker ran, but logged `mount_table_not_stored` and never stored its own table or
`has_stored_copy`. It thus lacked the [check for unmounted disks](unmounted-disks-count-as-empty.md) once all of them were unmounted.
Without a link, both files are in the writable `data/worker-I`.

**Cause.** The files were in `data/`, which belongs to root and is read-only for the unit.

**Fix.** They are in `data/worker-I.state/`, which the drop-in of `install.sh` creates and lists in `ReadWritePaths`. No release wrote the old paths.

**Rejected.** A writable `data/`: the units follow its links as root.

**Test.** `test_install_script.py`: `a_worker_stores_its_mount_table_with_only_the_writable_paths_of_its_unit`. It applies the drop-in's paths in a
mount namespace, without systemd itself.
