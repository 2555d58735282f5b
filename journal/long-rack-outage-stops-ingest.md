# A long outage of one of four racks stops ingest

**Found by** the readers and disks tester (a model).

**How it shows.** The disks are 75% full. After 12 grace periods, by default 2 hours, substitute copies fill the other racks from 90% to 98%, and
ingests fail with `resource_exhausted`. `docs/guarantees.md` promises ingest through such an outage. 0.4.0 stays at 90% and stores them.

**Cause.** `RepairPlanner::get_copy_purpose` returns `kRequired` after a [long outage](two-copies-without-time-limit.md), which leaves only the
reserve. The wait of 24 hours covers only copies that cannot replace the lost rack, and with four racks they all can.

**Fix.** After a long outage, substitutes take the headroom only if all waiting ones fit into the workers that are up, and they leave 5% of each
file system. A repair that cannot finish would stop ingest, and two more losses would still lose records. The 75% case needs 100%, so it stays
at 90%, as in 0.4.0. The planner sums the waiting groups once a second.

**Rejected.** Only the floor of 5%: ingests would have 3% of the disks instead of 8%, and many groups would still have two copies. Deleting
substitutes when ingests need their space: that removes acknowledged copies, and one large ingest is faster than the deletion.

Later, [every outage of a whole rack](five-rack-outage-refuses-ingest.md) was excluded from this.

**Cost.** If the whole repair ends between 90% and 95%, ingests have that much less space than in 0.4.0. If it needs more, the remaining groups keep
two copies until the worker returns or is decommissioned, or space is added. The sum is over the cluster, so with uneven racks a repair can start
and stop at the 5%.

**Tests.** `test_space_priorities.py`: `ingest_works_through_a_long_outage_of_one_of_four_racks`. `repair_planner_test.cpp`:
`ALongOutageTakesTheHeadroomOnlyIfAllSubstitutesFit`, which replaces a test that required the disks to fill.

The cluster test later failed once for [another cause](merge-fills-disks-in-rack-outage.md).
