# A dead worker could not be decommissioned while another was dead (QO2)

**Found by** an operations tester (a model), with four workers.

**Cause.** The drain wanted three copies on workers that are up, and the other dead worker was the only third machine.

**Fix.** For a dead worker, a copy on every live machine suffices, in at least two failure domains.

**Also checked.** A running worker still waits for the third copy, because its removal would take one away.

**Cost.** None.

**Test.** `test_decommission_dead_workers.py` failed without the fix.
