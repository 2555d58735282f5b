# The manual's scripts acted on a decommissioned worker's disks and host

**Found by** the operations tester (a model).

**Symptom.** The erase command emptied the former worker's disks, although they could have another use. The backup failed once they were deleted. The restart and
upgrade loops stopped at a removed host.

**Cause.** A copy leaves a former process's file in `config/`, and `hosts/` keeps a removed host's directory, so that `install.sh` can stop its processes.

**Fix.** `list_paths` reads only the files of processes in `cluster.json`, and the loops visit only hosts with a process.

**Cost.** A restore of a backup from before the decommission must erase that worker's disks separately.

**Tests.** `backup_procedures: the_host_scripts_omit_the_disks_of_a_removed_worker` and `the_host_loops_omit_a_removed_host` failed without the fix.
