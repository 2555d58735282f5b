# The erase command empties another directory

**Found by** the readers and disks tester (a model).

**How it shows.** A link in `data/` leads to `/mnt/disk 2`. The erase command of `docs/operations.md`, which runs as root, deletes everything in
`/mnt/disk`, and keeps the data of the worker.

**Cause.** `list_paths` and its callers split paths at spaces.

**Fix.** The paths are separated by NUL bytes and quoted, so spaces, newlines and wildcards are kept. The command also deleted `host-backup.tar` if
that was on a listed disk or in `/var/lib/tercet`, which left no copy of the data. It now keeps files named `*.tar` or `*.tar.*`, and their parents.

**Tests.** `test_backup_procedures.py`: `the_erase_command_empties_only_the_target_of_a_link`, `the_erase_command_keeps_an_archive_in_a_listed_directory`.
