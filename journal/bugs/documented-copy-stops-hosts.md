# The documented copy stopped a running host (QO1)

**Found by** an operations tester (a model). After `rsync -a`, workers and supervisors failed with "Permission denied" until `install.sh` ran.

**Cause.** `rsync -a` gave /var/lib/tercet, the configuration and the credentials the administrator's owner and private modes.

**Fix.** The documented commands set the owners and modes as they copy. The [first attempt](documented-copy-breaks-credentials.md) failed.

**Rejected on paper.** Wider modes in `hosts/HOST` would make plain `rsync -a` safe only with world-readable keys.

**Cost.** Operators must change their copy command. The tester's script has the old one, so the test below replaces it.

**Test.** `test_install_script.py`: `the_documented_copy_keeps_the_files_readable_for_running_processes` takes the options from
docs/reference/deployment.md, and failed with the old ones.
