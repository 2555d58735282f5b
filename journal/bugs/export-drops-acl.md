# An export drops the ACL of its directory

RV8. Found by the code reviewer (a model).

**Symptom.** After an export, a named user had lost access and the owning group had gained it.

**Cause.** Only `st_mode` was copied, whose group bits are the ACL's mask.

**Fix.** Extended attributes are copied too, and the files are replaced in place if that fails. Partitions had the same
fault, also in place. The hard links to a user's files are now fsynced before the exchange; no test simulates that power
loss.

**Cost.** A few system calls per partition.

**Test.** `test_export_directory.py`: `a_replacement_keeps_the_acls_of_the_directory_and_its_partitions`.
