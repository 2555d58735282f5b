# An ingest over a slow link timed out its own writes (QC1)

Found by the core tester (a model). At 4 Mbit/s, an ingest of 26 MB repeated its transfers and failed.

- Cause: a call's timeout began when the kernel had accepted the request, although the link had yet to carry it.
- Fix: while an RPC or HTTP client waits, it reads the socket's unacknowledged bytes every 100 ms, and a decrease restarts the timeout.
  Absolute deadlines are unchanged.
- That was not enough for 78 MB: one failed pass after a segment's first two minutes ended the ingest. The time of acknowledged chunks
  no longer counts towards those two minutes, in the first four passes.
- Cost: a large request to a paused peer can time out later, by the time that the peer's kernel keeps accepting it.
- Tests: tests/unit/rpc/client_connection_test.cpp and tests/test_slow_storage.py.
