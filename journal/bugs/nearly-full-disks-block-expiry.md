# Disks just above their reserve blocked an expiry (YD3)

**Found by** tester of the disk fixes (a model). An expiry failed with "2 of 3 copies", although it succeeded with less free
space.

**Cause.** Two workers without space for the new group counted as two failing domains, and not as full.

**Fix.** A worker counts as full if the copy would take it below its reserve.

**Cost.** None.

**Test.** `test_an_expiry_needs_no_third_copy_on_disks_just_above_their_reserve`.
