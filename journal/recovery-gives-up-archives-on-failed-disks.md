# `cluster recover` gives up the archives on failed disks (open)

**Found by** the operations tester (a model). With one of four disks missing on each worker, a recovery without `--force` lost 7 of 12 batches.

**Cause.** `read_archives` waits only for workers that are down. It needs to wait for workers with failed disks too, and `--force` must end that wait.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
