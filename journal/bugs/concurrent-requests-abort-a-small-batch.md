# Concurrent requests ended a capped leader, and a small batch was aborted (VJ2)

Found by a jobs tester (a model). Eight clients sent `plan` for 10,000 jobs to a leader with 64 MiB. It ran out of memory,
and then aborted an unrelated sort of 10,000 records.

- Cause: each body was checked against the cap alone, and all bodies together only against 256 MiB. After any failed allocation,
  the leader abandoned its largest batch, however small.
- Fix: under a cap, the bodies and their JSON trees share half of the usable memory, and further requests wait. A batch is
  abandoned only if it was the largest at two consecutive failures of one coordinator.
- Other places: the RPC server's request budget already follows the cap.
- Rejected: a minimum size for the abandoned batch. The estimate omits the workers' reports, so a small one proves nothing.
- Cost: under a small cap, large or chunked requests run one at a time, and bodies above 2 KiB queue behind those that wait.
  A batch that does exhaust the cap restarts each coordinator up to twice. Two unrelated failures during one batch still abort it.
- Tests: tests/test_request_memory.py.
