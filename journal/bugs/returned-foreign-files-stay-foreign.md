# Returned foreign files were foreign in their own cluster

NO9, found by an operations tester (a model).

**Symptom.** Files returned from `foreign-*/` moved to `foreign-unknown-*/`, and jobs found no replica.

**Cause.** `identity` stayed behind and was overwritten. An interrupted move also split the files between two
directories.

**Fix.** Each start writes a missing `identity` into every `foreign-ID-*/`, also those of 0.2.0. The directory gets its
final name last, so a repeated move continues in it.

**Test.** `test_foreign_files_return_to_their_cluster`.
