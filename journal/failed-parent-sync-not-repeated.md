# A failed fsync of a new directory's parent was not repeated

LD12, found by the leads tester (a model).

**Symptom.** The fsync failed, and so did the command. The repeated command succeeded without an fsync of that parent.

**Cause.** `create_directories_durably` takes an existing directory for durable.

**Fix.** It removes the directory that it has created if the fsync fails, for every caller.

**Rejected.** Syncing the parent of every existing directory needs the permission to read that parent.

**Not covered.** A process that is killed between the two system calls leaves the name to the file system's next commit.

**Cost.** A directory can no longer be created, by a second attempt, in a parent that may be written but not read.

**Test.** `output_directory_sync: a_failed_sync_of_a_new_directorys_parent_is_repeated`.
