# `install.sh` left the files on listed disks with another owner

**Found by** the operations tester (a model).

**Symptom.** After a restore on a new host, where the user `tercet` has another ID, the worker could not read the files on its `disks=`.

**Cause.** The script changed the owner only below `data/`, and the unit only that of each disk's top directory.

**Fix.** A disk whose `identity` has another owner is changed as a whole, without following links. One that does not respond within 5 s is skipped.

**Cost.** None.

**Test.** `install_script: restored_files_on_a_listed_disk_get_their_owner` failed without the fix.
