# A replaced disk was never refilled (SG8)

**Found by** the storage tester (a model). A new disk stayed empty while its worker's groups lacked a copy.

**Cause.** A group's copy had started on a disk that was too small for it, and every retry chose the disk with the partial copy.

**Fix.** A partial copy is continued only if its disk has space for the rest, or no other has space for the whole group. The partial copy may have
the last intact file of a member, so it is quarantined only once the new copy is complete and verified.

**Cost.** The members of the partial copy are fetched again, and the new copy is read once more.

**Not covered.** A copy that fits no disk still fails, and each failure has the worker's other copies planned again.

**Test.** `test_absent_disks.py`: `a_partial_copy_moves_to_a_disk_with_space_for_its_group`.
