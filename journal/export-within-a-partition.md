# A `read` token deletes parts of another token's export (LM4)

- **Found by** the limits tester (a model).
- **Symptom.** The token exported to `sorted/protocol_value=6` before the partitioned export to `sorted` existed. Both exports then shared that
  directory, and the token's next export deleted the other's parts.
- **Cause.** A publication moved parts into a directory that held another export, and the exporters' guard stopped at the nearest manifest.
- **Fix.** After its assembly, a partitioned export is refused if any directory of its first partition level holds an export, of whichever token, in a
  file system or a bucket. The guard checks every directory up to the root, and the assemblies of those whose partition the target may be.
  A `read` token could then lock others out by exporting above their directories, so the guard refuses that too.
- **Not changed.** An administrator who names a partition of a published export as `--output` still replaces that partition's files.
- **Cost.** One more listing of the partitions for each partitioned export, and one of the directory's tree for a `read` token's first export to it.
- **Tests.** `test_role_ownership.py`: the four tests from `test_an_export_is_refused_if_another_lies_among_its_partitions` on.
