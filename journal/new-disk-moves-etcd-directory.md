# A new disk with a directory `etcd` had all its files moved

**Found by** the operations tester (a model).

**Symptom.** The etcd members' data directories were links to `/ssd/etcd`. After `disks=/ssd` was added, each worker moved all of `/ssd` to `foreign-*/`, and no member could restart.

**Cause.** A directory without `identity` counted as a data directory of 0.1.0 if it had the name `etcd`, whatever the role of the process that claimed it.

**Fix.** That name counts only for an etcd member. Workers and coordinators never use it.

**Test.** `identity: a_new_disk_keeps_the_directory_of_an_etcd_member`.
