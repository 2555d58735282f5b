# A long outage of one of five racks refuses an ingest that 0.4.0 stores

**Found by** the expiry tester (a model).

**How it shows.** The disks are 75% full. After 12 grace periods, substitutes fill the other racks to about 93%, and single disks to 95%. An ingest of 5%
of those disks fails with `resource_exhausted`. 0.4.0 stays at 90% and stores it. `docs/guarantees.md` promises ingest through such an outage.

**Cause.** This is the stated cost of [the fix for four racks](long-rack-outage-stops-ingest.md): with five, all substitutes fit below 95%.

**Fix.** While all members of a rack are down, substitutes keep the headroom, however long that lasts. Other outages are long after 12 grace periods, as before.

**Failed attempt.** A wait of 24 hours only postponed the broken promise: afterwards, ingests had 3% of the disks instead of 8%.

**Not built.** Deleting substitutes when an ingest needs their space would keep both properties, but an ingest would have to wait for the deletion.

**Cost.** If repair would fill the other racks beyond 90%, or 75% with three racks, some groups of a destroyed rack have
[two copies](two-copies-without-time-limit.md) until it is decommissioned, as in 0.4.0. They count as under-replicated. A rack of one worker counts too.

**Tests.** `test_space_priorities.py`: `ingest_works_through_a_long_outage_of_one_of_five_racks`. `repair_planner_test.cpp`: `NoOutageOfARackTakesTheHeadroom`,
which simulates 30 days, and `ALongOutageOfPartOfARackTakesTheHeadroomAfterTwelveGracePeriods`.
