# An expiry failed while its rewrite advanced (QC4)

Found by the core tester (a model). One worker sent at 1 Mbit/s, and the expiry failed after 60 s.

- Cause: only a finished rewrite counted as progress.
- Fix: after the timeout, no attempt starts, but running ones may finish. The dispatcher ends those that stall. Counting a running
  attempt as progress would let attempts that always fail repeat forever. Undo and compaction use the same code.
- Cost: the operation waits for the slow worker. No other replica takes its rewrite over.
- Tests: tests/test_slow_storage.py.
- The tester's script stops at the first failure among 138 expiries. It was still running when it was interrupted after 1,000 s.
