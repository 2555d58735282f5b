# A `cp -al` copy changed the original's catalog (N11)

- **Found by** a tester (a model) who followed up recorded leads. After changes in the copy, the original's catalog named files that it lacked.
- **Cause.** etcd's files, `commit_records` and the coordinator's position are modified in place, and both directories shared their inodes.
- **Fix.** A process that claims a data directory first replaces each such file that has several links by a copy (`break_hard_links`). So do the starts
  for logs and PID files.
- **Rejected.** Refusing the copy would still let the original change its backup, and refusing both would stop a cluster because it was backed up.
- **Also checked.** Segments and summaries are not changed once complete, and the layout and credentials are replaced by renames. `reserved_space` stays shared; it holds no data.
- **Cost.** The first of the two directories to start copies those files, needs the space for them, and then counts as a copied directory, which waits for every worker.
- **Test.** `test_a_copy_with_hard_links_is_independent` in `tests/test_backup_procedures.py`, in both directions.
