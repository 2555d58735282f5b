# After an interrupted decommission, one crash stops ingests (open)

**Found by** the operations tester (a model). Two of three machines were up, and each ingest failed after 60 s.

**Cause.** Only the command's requests evaluate `is_needed_by_ingests`, and the placement counts a draining worker as down.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
