# A full disk aborted a streamed job without a spare round (XJ1)

**Found by** scheduling check tester (a model). With 2 of 4 disks full, a small `totals` job with `rounds: 2` and `--output`
aborted if its task ran there. Version 0.2.0 finished it.

**Cause.** The fix for repeated shuffles wrote such a job's parts to disk, also on a full one. The task failed after reading its
input, which was charged.

**Fix.** A task on a full disk does not have to save its output.

**Cost.** Such a task's output does not survive a restart of its worker.

**Test.** `test_full_disk.py::test_a_small_export_without_a_spare_round_needs_no_disk`
