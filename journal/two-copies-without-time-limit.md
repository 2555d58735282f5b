# Full clusters kept two copies without a time limit (N4)

**Found by** a review of the journal (by a model), and reproduced by the storage tester (a model). With 8% of each disk free, a dead worker's
groups were never copied again, and two later losses lost records.

**Cause.** Substitute copies left the [ledger's headroom](disk-space-ledger.md) free, however long the outage was.

**Fix.** After 12 grace periods they leave only 5%, [if they all fit](long-rack-outage-stops-ingest.md). Copies that cannot replace the lost rack wait at least
24 hours, since they protect less and can fill the other racks. Both durations are judgements.

**Cost.** After that time, repair can take half of the space of ingests and jobs, until the worker returns or space is added.

**Not covered.** The [outage of a whole rack](five-rack-outage-refuses-ingest.md), through which ingest is promised. The third copy of a stored output still waits for the space that running sorts need.

**Tests.** `test_absent_disks.py`: `substitute_copies_take_the_headroom_after_a_long_outage`. `repair_planner_test.cpp`: `ALongOutageTakesTheHeadroomOnlyIfAllSubstitutesFit`.

## Why the headroom of 10% cannot hold too (D5)

0.4.0 promised that substitutes leave 10% of each disk free. Take four workers, one of which is destroyed, and three disks that have 12% free and would have 8% with
the missing copies. The data is incompressible, and nothing on the disks is optional. After any length of time, each group either has a third copy or lacks it:

| State | Consequence |
| --- | --- |
| Every group has three copies | The disks have 8% free, which breaks the promise. |
| The disks have 10% free | Half of the missing copies do not exist, and two more losses lose records. That is this bug. |

So no rule satisfies both on this cluster. Deleting substitutes when an ingest needs their space does not either: `df` shows 8% until then, a job's scratch files
and other programs cannot wait for the deletion, and afterwards the groups have two copies again.

Lost records are worse than a refused ingest, so the fix stays, and the promise gives way only in that conflict. The 10% hold for the first 12 grace periods,
through any outage of a rack, and whenever the repair could not finish above 5%. If it fits above 10%, each copy still goes to the first worker of its copyset that has 5% left,
so an uneven disk can pass 90% although another has room.
