# The host backup has no data if `data` is a symbolic link

**Found by** the readers and disks tester (a model).

**How it shows.** A host runs with `/var/lib/tercet/data` linked to another file system. The backup command of `docs/operations.md` exits with status
0, but archives only the link. The cluster that is restored on new machines starts without any dataset.

**Cause.** `list_paths` resolves `/var/lib/tercet` and the links in `data/`, but not `data` itself.

**Test.** `test_the_host_backup_has_the_segments_of_a_linked_data_directory` in `tests/test_open_reader_finds.py`.

**Open.**
