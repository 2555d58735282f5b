# A running worker wrote a state file below a mount point (open)

**Found by** a CI run on a loaded host, in a schedule that unmounts a running worker's disk.

**Symptom.** `append_tag` appeared in the directory below the mount point. No segment or other directory did.

**Cause**, by inference. The file is written by its path, and the worker notices the unmount only at its next check of the disk.

**Not tried.** Write the state files relative to a descriptor of the disk's directory.

**Test.** Expected failure, not strict: `faults: single_disk_faults`. The schedule and its other checks are unchanged, and run first.
A directory below the mount point, or any file after a start without the disk, still fails the test.
