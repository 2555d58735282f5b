# A restart discarded a repaired copy (SG6)

**Found by** the storage tester (a model). A disk with a damaged file turned read-only, and the segment was repaired onto the worker's other disk.
After a restart the repaired copy was quarantined. The loss of one machine then lost records.

**Cause.** Of two copies of equal size, the worker removed that of the disk that opened later. Only the previous process knew of the damage.

**Fix.** After each change of the disk set, a thread lists the groups that are on several disks. It verifies their copies in the order in which readers
choose them, and quarantines the others only once one on a writable disk is intact. That covers groups, unreadable files and partial copies too.
Verifying while the disk opens was rejected: a returning disk can have terabytes of duplicates.

**Cost.** One unthrottled read of each duplicate, and both copies take space until then.

**Not covered.** A restart still forgets the damage of a file without a duplicate on its worker, until a scan or the scrubber reads it.

**Test.** `test_absent_disks.py`: `a_restart_keeps_the_intact_one_of_two_copies`.
