# Ascending priorities overcommitted the scratch space (YC3)

Found by the core tester (a model). Four large sorts, submitted with ascending priorities, failed over 150 times with `No space left on device`.
Two such sorts made a small job of the lowest priority wait for a whole sort.

- Cause: `ScratchReservation` ignored the plans of lower priorities, so each priority could reserve 80% of the space. A small plan counted them all.
- Fix: a higher priority can take only the margins of the lower ones. Large plans never count toward the tenth that is kept for small plans.
- Cost: if two lower priorities each run a plan of the maximum size, a large plan waits until one of them ends.
- Test: `test_ascending_priorities_neither_overcommit_the_disks_nor_block_a_small_job` in tests/test_disk_budget.py.
