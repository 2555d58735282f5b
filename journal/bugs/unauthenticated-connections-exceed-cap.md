# Connections without a token used up a worker's cap (SC11)

**Found by** the scheduling tester (a model).

**Symptom.** 2,000 incomplete headers on the metrics port ended a worker of 32 MiB.

**Cause.** Every HTTP listener had 128 MiB. A connection was also undercounted: short header fields take 20 times their
size, and 9 bytes of a ClientHello make OpenSSL allocate 171 KiB, on RPC ports too.

**Fix.** HTTP listeners get a share of the cap, and a header has at most 100 fields. Every listener limits its
unauthenticated connections by their worst-case size.

**Cost.** During a flood, new clients of that port wait longer in the backlog. Established connections are unaffected.

**Test.** `tests/test_memory_limits.py`: `test_connections_without_a_token_stay_within_the_cap`.
