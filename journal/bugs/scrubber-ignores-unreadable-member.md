# The scrubber ignored an unreadable member of a group

ST3, found by the storage tester (a model).

**Symptom.** Reads of one member failed with EIO. The copy counted as healthy, and the loss of the other disk made the
dataset unreadable.

**Cause.** `GroupStore::verify_member` rethrew every error but a checksum failure or a missing file, and the scrub loop
only logged it.

**Fix.** `SegmentStore::check_file` records each file that fails a check. Such a file makes its copy partial, in reports
and inventories, and the repair writes a new file over it. An unreadable file is not quarantined, because the error may
be transient (EMFILE has the same code) and the file may be the last copy. The scrubber retries failed files every 3 s.

**Also checked.** Unreadable member lists, which did not count again after a transient error. By reading only: damaged
files that a read-only file system cannot quarantine, and files whose `stat` fails in an inventory; both are now
partial.

**Cost.** None measured. The record is in memory, so a worker that restarts before the repair counts the file again
until the next read.

**Tests.** In `tests/test_disk_faults.py`: `test_the_scrubber_replaces_an_unreadable_member`,
`test_the_last_copy_survives_a_transient_failure`. `test_disk_faults` in `tests/test_faults.py` adds read errors under
load.
