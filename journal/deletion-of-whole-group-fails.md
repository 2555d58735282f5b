# On full disks, a deletion that matches a whole merged group fails (SG1)

**Found by** the storage tester (a model).

**Symptom.** `dataset delete` ended with "a separation would replace 20000 records by 0", also when repeated. No record was lost.

**Cause.** A separation has two assemblies: one replaces the group by its kept rows, and an inverted one collects the others. An assembly that takes every member reported
its source as unchanged, and made no group. That is right only for the one that replaces the source.

**Fix.** An inverted assembly always makes its group, from hard links.

**Test.** `test_rewrite_space.py`: `a_deletion_of_a_whole_group_succeeds_on_full_disks`.
