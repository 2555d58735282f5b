# A long outage of one of five racks refuses an ingest that 0.4.0 stores

**Found by** the expiry tester (a model).

**How it shows.** The disks are 75% full. After 12 grace periods, substitutes fill the other racks to about 93%, and single disks to 95%. An ingest of 5%
of those disks fails with `resource_exhausted`. 0.4.0 stays at 90% and stores it. `docs/guarantees.md` promises ingest through such an outage.

**Cause.** This is the stated cost of [the fix for four racks](long-rack-outage-stops-ingest.md): with five, all substitutes fit below 95%.

**Fix.** While all members of a rack are down, substitutes keep the headroom of 10% for 24 hours, as they already did with three racks. Other outages
are long after 12 grace periods, as before.

**Rejected.** Keeping the headroom for the whole outage: a destroyed rack would leave [two copies without a time limit](two-copies-without-time-limit.md).

**Cost.** On disks that repair would fill beyond 90%, some groups have two copies for 24 hours instead of 2. A rack of one worker counts too.

**Tests.** `test_space_priorities.py`: `ingest_works_through_a_long_outage_of_one_of_five_racks`. `repair_planner_test.cpp`:
`ALongOutageTakesTheHeadroomOnlyIfAllSubstitutesFit`, `ALongOutageOfPartOfARackTakesTheHeadroomAfterTwelveGracePeriods`.

**Open** after 24 hours: ingests then have as little as 3% of the disks instead of 8%.
