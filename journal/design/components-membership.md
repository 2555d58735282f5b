# Membership of components on several threads and workers

## Problem

With `membership`, the last merge sorted every device twice on one thread: by root, to find each component's smallest device, and
then by device. For 1e9 links on 1,000 workers, `tercet plan` gave 85 s without membership and 551 s with it.

## Options

| Option | Why not, or why |
| --- | --- |
| Two more rounds: label by hash of the root, then sort | Not built. One component usually has most devices, so one task would still label them. |
| Label through a hash table of roots, in two passes over the members | Chosen. Roots are far fewer than devices. If they exceed the table, the members are divided among files. |
| Sort ranges of devices on the last task's threads | Chosen if the budget has no spare round. |
| Sort those ranges in one more round | Chosen otherwise. The output then has several parts. |
| Threads in the merge itself | Not built. The merge and the labelling remain serial. |

Attempts must agree on the ranges, but read their input in different orders. So the splitters come from the devices with the lowest
ranks, which is a sample that depends only on the set of devices.

## Several jobs on one log

[components.md](components.md) measured that a contraction round costs eight jobs half as much CPU again, and saves them no time,
because their last merges already run side by side. The threshold for that round now grows with the number of jobs. Together with
pooled pages for the tables, the eight nightly jobs on 5M events and 4 workers fell from 0.98 to 0.60 CPU-s, in one run of both
builds at the same time.
