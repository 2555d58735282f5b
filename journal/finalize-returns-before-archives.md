# `cluster finalize` returns before the earlier batches have archives (open)

**Found by** the operations tester (a model). A recovery within 2 s lost both batches, and counted none.

**Cause.** Neither the command nor `cluster wait` waits for `repair_archives`.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
