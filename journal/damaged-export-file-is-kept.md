# A damaged file of an export was published again, and passed a repair

**Found by** an [independent check](independent-check-of-repeats-and-roles.md), and reproduced by the tester of leads (models): N14.

**Symptom.** One bit of a kept file changed, and each later night published it. `batch repair` accepted a part that was overwritten at the same size.

**Cause.** A kept file was compared by size and modification time, and a repaired export's by size.

**Fix.** `OutputFile` hashes the bytes as it writes them, and the manifest has each file's `content_hash`. An incremental sort verifies all
files before its submission, and a repair does so in each inventory. A file that differs counts as missing. Only the client reads a shared
directory; exporters read the files on their own disks. A rotating share was rejected, since it publishes a damaged file until its turn.

**Cost.** Probably most of the [slower incremental nights](cost-of-the-0.4.1-fixes.md). Every export to a file system hashes its output. A night reads the previous export once, and a repair, or a repeat of a finished
`run --output`, reads the export once or a few times. The hash is a field of feature version 7, so files from before `cluster finalize` lack it, and
are not kept.

**Still open.** A repair compares only the sizes of files without a hash. A bucket has [ETags](repair-accepts-overwritten-object.md). Damage between the check and the publication
is found on the next night, unless a merge has copied it.

**Tests.** `tests/test_export_damage.py`.
