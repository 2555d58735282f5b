# The documented backup of a deployment omitted its disks (OR4)

- **Found by** the operations tester (a model). After a restore by the manual, the hosts with `disks=` had no segment, and jobs aborted.
- **Cause.** The procedure predated `disks=`. It named only `/var/lib/tercet`, which has no link to the listed disks. So did the step that erases later data.
- **Fix.** `docs/operations.md` has commands that read the disks from the host's configurations, add the targets of links, and archive, erase and restore them all.
- **Rejected.** `tar -h` would restore a link and its listed target as two disks.
- **Also checked.** The local backup with `--disks` and a linked disk was correct.
- **Cost.** None. Earlier backups of such hosts lack their records, and must be taken again.
- **Test.** `test_a_deployment_with_disks_restores` in `tests/test_backup_procedures.py` runs the manual's commands, on replaced and on erased machines.
