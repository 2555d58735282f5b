# An accepted job fills a few of a worker's disks and aborts (SG7)

**Found by** the storage tester (a model).

**Symptom.** With eight disks that were 44% full, a sort or `totals` failed hundreds of attempts with "No space left on device", and aborted.

**Cause.** A job is accepted for the sum of the disks. But a shuffle file was striped over one disk per 128 KiB of its write buffer, and a spill file was on one disk.
Stripes were also equal, so one empty disk beside fuller ones was mostly unused.

**Fix.** Every shuffle file is striped over all disks, and creates a disk's file with its first stripe. A disk with more free space takes more stripes.
A spill file asks for a disk for each extent, and keeps one descriptor per file system.

**Failed attempt.** With striping alone, the spills of `totals` still filled single disks.

**Cost.** With several disks, a task has more descriptors, and small workers read their shuffles in stripes of 128 KiB. The speed was not measured.
On very unequal disks, one shuffle file is sure to get only 80% of the free space.

**Tests.** `test_scratch_space.py`: `an_accepted_shuffle_fits_on_several_disks`; `spill_file_test.cpp`: `ExtentsAreDividedAmongFileSystems`.
