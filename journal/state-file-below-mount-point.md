# A running worker wrote a state file below a mount point

**Found by** a CI run on a loaded host, in a schedule that unmounts a running worker's disk.

**Symptom.** `append_tag` appeared in the directory below the mount point.

**Cause.** The worker checked the disk's path, and then created the file by that path. The path of a disk's top directory also exists without the disk.
The same held for `catalog_position`, `commit_records.partial`, `reserved_space`, `mount_table` and `batches/`. `summaries/` was created without any check.
All other files are in subdirectories, whose paths vanish with the disk.

**Fix.** `disk_root.h` creates each of these names relative to a descriptor that is verified to be the disk's directory.

**Cost.** Five more system calls per append of commit records, and per write of summaries.

**Not covered.** The steps that open a disk, which create `identity` and the subdirectories, use paths. Only a lazy unmount during those steps can reach them, since the directory is locked.

**Tests.** `test_mount_points.py` replaces the directory just before each creation. `faults: single_disk_faults` again accepts no file below a mount point.
