# A cluster whose `config` is a symbolic link did not start

**Found by** the author of [the backup of linked directories](backup-omits-linked-data-directory.md) (a model).

**Symptom.** Every server exited, because it found no credentials.

**Cause.** A configuration's relative paths, such as `../credentials`, were resolved from the link's target.

**Fix.** If the link is in a cluster directory, they are resolved from the link. The host backup includes its target.

**Cost.** None.

**Test.** `test_linked_config.py` failed without the fix.
