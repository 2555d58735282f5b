# Partitions that differ only in case lose rows

Lead 10 of the review. Found by the code reviewer (a model).

**Symptom.** Where `Acme` and `ACME` are one directory, a part's second file replaced its first, and the manifest was
published. It was reproduced with a symbolic link, not on such a file system.

**Cause.** Only the existence of each file was checked.

**Fix.** Each partition must appear under its own name in a listing of the assembly. Otherwise the job fails before the
commit.

**Cost.** One listing of the assembly.

**Test.** `test_export_directory.py`: `partitions_that_the_file_system_merges_fail_the_job`.
