# A copy with links took the identity of a renamed original (OP7)

**Found by** the fixer of [OP7](backup-takes-identity-of-original.md) (a model).

**Symptom.** After `cp -a` of a cluster with linked data directories and a rename of the original, the copy started with the original's
ID, credentials and data.

**Cause.** A copy with links whose original was not found counted as moved between file systems.

**Fix.** The two cases leave the same files, so `cluster up` refuses both, and `--moved` confirms a move. For a release's layout, the
links' own modification times show that the directory is a copy.

**Rejected on paper.** A new identity: the shared data would become foreign to the original. Copying the data behind the links: after a
move, that would put all disks' data on one.

**Cost.** A directory with linked data needs `--moved` once after a move to another file system. A rename needs nothing.

**Not covered.** A copy at the original's own path keeps the identity, as documented. Hard links (`cp -al`) are not recognized.

**Tests.** `test_directory_copies.py`: `a_copy_with_links_does_not_take_the_identity_of_a_renamed_original`, which failed without the fix,
and `a_directory_with_links_moves_to_another_file_system`.
