# `cluster wait` waits for a removed machine's exporter (open)

**Found by** the operations tester (a model). It timed out with a token's directory from before the decommission.

**Cause.** The status marks only workers as removed.

**No fix was tried.**

**Test.** An expected failure in `tests/test_open_procedures.py`.
