# Three full disks among nine stopped ingest (ST15)

Found by the storage tester (a model). Ingest failed after 60 s, although every rack had an empty disk.

- Cause: a recorder was replaced only if it was down.
- Fix: a worker reports `can_record=false` while its `reserved_space` is short, and for 60 s after any failed append. The
  leader then prefers other workers. A recorder without a replacement stays.
- Cost: a worker whose appends always fail is tried again once a minute.
- Test: `test_recorders_that_cannot_write_are_replaced` in tests/test_freeing_full_disks.py.
