# Full clusters kept two copies without a time limit (N4)

**Found by** a review of the journal (by a model), and reproduced by the storage tester (a model). With 8% of each disk free, a dead worker's
groups were never copied again, and two later losses lost records.

**Cause.** Substitute copies left the [ledger's headroom](disk-space-ledger.md) free, however long the outage was.

**Fix.** After 12 grace periods they leave only 5%, [if they all fit](long-rack-outage-stops-ingest.md). Copies that cannot replace the lost rack wait at least
24 hours, since they protect less and can fill the other racks. Both durations are judgements.

**Cost.** After that time, repair can take half of the space of ingests and jobs, until the worker returns or space is added.

**Not covered.** The [outage of a whole rack](five-rack-outage-refuses-ingest.md), through which ingest is promised. The third copy of a stored output still waits for the space that running sorts need.

**Tests.** `test_absent_disks.py`: `substitute_copies_take_the_headroom_after_a_long_outage`. `repair_planner_test.cpp`: `ALongOutageTakesTheHeadroomOnlyIfAllSubstitutesFit`.
