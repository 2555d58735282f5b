# Four waiting chunked queries blocked every ingest (LM2)

**Found by** the limits tester (a model).

**Cause.** A chunked body leased the largest size, a quarter of the budget, until its handler returned. Later requests waited in arrival order, without a timeout.

**Fix.** It leases that size only while more than 2 KiB of it are being read, and then its own. It is now also checked against the leader's memory cap as it grows.
A waiting query with a large body had the same effect under a cap, so bodies of up to a sixteenth of the budget overtake larger ones, and any wait ends after 30 s with status 503.

**Cost.** A large request can get status 503 where it would have waited.

**Test.** `tests/test_bounded_waits.py`.
