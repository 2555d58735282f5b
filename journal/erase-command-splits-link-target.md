# The erase command empties another directory

**Found by** the readers and disks tester (a model).

**How it shows.** A link in `data/` leads to `/mnt/disk 2`. The erase command of `docs/operations.md`, which runs as root, deletes everything in
`/mnt/disk`, and keeps the data of the worker.

**Cause.** `list_paths` and its callers split paths at spaces.

**Test.** `test_the_erase_command_keeps_a_directory_that_a_link_target_starts_with` in `tests/test_open_reader_finds.py`.

**Open.**
