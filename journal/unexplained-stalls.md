# Three recorded delays had no explanation (N42)

**Found by** a review of the recorded limits (a model).

**A series of `bench.compare` exceeded 110 s, with batches of 4 s.** That needs no stall. A series also computes the expected answers, ingests, and checks each run, all outside the batch's time.
One of four batches, on 5M flows instead of that series' 20M and on a loaded host, took 140 s: 28 s in the batches, 69 s in their checks, and 29 s before the first. Each batch took 5.4 to 8.4 s.
The original logs were not kept, so this does not prove what happened then.

**Small queries beside the nightly have a p99 of 7 s.** That is the documented share. The [measurement](query-shares.md) had 64 closed-loop clients, which ask for far more than a fifth of the workers' time.
The excess waits, at most until the batch ends, and that batch took 7.4 to 7.8 s. Dashboards within the share had a p99 of 0.2 s.

**Two tests exceeded 80 s.** [Neither their names nor their logs were kept](two-tests-exceeded-a-timeout.md), so this can be neither tested nor disproved.
[Scan units that move for ever](scan-units-move-for-ever.md), found since, would have that symptom.

**Tests.** `query_shares: queries_beyond_their_share_wait_for_a_batch` checks that such a query waits, and ends with the batch. `test_documented_limits.py` and `test_nights.py` repeat the batch with a timeout.
