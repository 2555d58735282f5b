# The documented copy makes the credentials unusable (WO1)

**Found by** tester of the control-plane fixes (a model). After the [first fix](documented-copy-stops-hosts.md) of the copy
command, every server exited with "credential file is accessible to other users".

**Cause.** `--chmod=g=rX` also applied to `credentials/`, and the test only read the files.

**Fix.** A second `rsync` copies the credentials with the owner `tercet` and their private modes. A first installation uses plain
`rsync -a` again.

**Cost.** None.

**Test.** `test_the_documented_copy_keeps_the_files_readable_for_running_processes` in `tests/test_install_script.py` now starts
the servers on the copy.
