# Long polls took all of the leader's handler threads (QC2)

Found by the core tester (a model). With 700 clients in `GET /v1/batches/ID?wait_ms=30000`, every command failed.

- Cause: a waiting request occupies one of 512 threads, and other requests queued behind them.
- Fix: 384 requests may wait as long as they ask. Further ones wait at most 50 ms. Batch submissions, batch reads and part exchanges
  share the limit. More threads would only move the limit, and their stacks count against the memory cap.
- Cost: clients beyond the 384 poll up to 20 times a second.
- Test: tests/test_long_polls.py.
