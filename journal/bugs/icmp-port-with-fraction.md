# An ICMP port written as 3.0 became 768 (IN7)

**Found by** the input tester (a model). pandas writes ports so once one is missing.

**Cause.** Every collector's port was read with nfdump's TYPE.CODE notation.

**Fix.** Only nfdump's formats have that notation.

**Cost.** None.

**Test.** `icmp_port_with_fraction` in `tests/test_ingest_misreads.py` failed without the fix.
