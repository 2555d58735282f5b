# Expiry of a link log

## Problem

Expiry assumed that a retraction repeats its record's time. In a link log each event has its own. A link that went up in
January, then down and up in February, had a net count of 0 after January expired, and `components` was wrong without a
warning.

## Options

None was timed; they differ in what they get right.

| Option | Outcome |
| --- | --- |
| Refuse to expire a link log | Right, but the log grows for ever. `compact --net` cannot help, because the times differ. |
| Cancel events inside each rewrite task | Right, but events in different segments never meet. |
| Cancel by the two devices alone | Loses the other columns, so a job that filters by one changes its answer. |
| A distributed net sort of the expired events by every column but the time | Chosen. It reuses the sort and the import of `compact --net`, and scales as they do. |

The leader submits the sort itself, so HTTP and the CLI behave alike. `compact --net` now does the same, which also ended
its leak: the leader deletes the sorted copy on every path, and its successor deletes one that a crash left.

The surviving events get the time 1 ms before the watermark. At the watermark they would have appeared in a window that
starts there, as events that never happened in it.

## A wrong first version

The first version still skipped late events below the watermark at ingest, as other datasets do. The independent check
showed the result: a late "down" was dropped, and the folded link stayed live for ever. A link log now stores such events.
Only an ingest that has no event above the watermark is refused, as everywhere.
