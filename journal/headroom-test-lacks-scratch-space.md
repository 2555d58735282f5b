# The test of substitute copies lacked scratch space

**Found by** a run of the new tests under load.

**Symptom.** In `absent_disks: substitute_copies_take_the_headroom_after_a_long_outage`, the final sort once stalled with 3.8 MiB free.

**Cause.** The test. It sorted the whole dataset on the one remaining disk of 16 MiB, which also stores it.

**Fix.** It enlarges that disk after the repair, and before the sort. Its assertions and timeouts are unchanged.
