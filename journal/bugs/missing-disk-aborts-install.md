# A missing disk aborted `install.sh` (QO3)

**Found by** an operations tester (a model). With `export` linked to a missing disk, the host's healthy workers stayed down.

**Cause.** `mkdir -p` fails on a dangling link, and `set -e` ended the script.

**Fix.** A link is left alone. A failure of `chown`, of creating the export root or of starting one unit sets the exit status, and the script continues.

**Cost.** None.

**Tests.** `test_install_script.py`: `a_missing_export_disk_does_not_abort_the_installation` and
`a_unit_that_cannot_start_does_not_block_the_others` failed without the fix.
