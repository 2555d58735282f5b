# An unmount while a worker opens the disk leaves `identity` below the mount point (open)

**Found by** the operations tester (a model). The bare directory was then `up` at every start without the mount. No record was lost.

**Cause.** `open_disk` checks the mount once, and later writes by path instead of through the locked directory.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
