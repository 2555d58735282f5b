# A distributed export ignores added machines (open)

**Found by** the operations tester (a model). The export failed after all its original machines were decommissioned.

**Cause.** `ExportDispatcher` lists the exporters once.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
