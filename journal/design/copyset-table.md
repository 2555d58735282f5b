# A stored table of copysets

## Problem

Copysets were the offsets {0, 1, 4} and {0, 2, 7} on a ring in host-list order
([storage-placement.md](storage-placement.md)). With 120 workers listed as three racks, 81% of the segments had all copies
in one rack. Repair preferred ring neighbors at 16 MiB/s, or about 13 hours for a machine's 2.6 TB. Segment groups add a
requirement: segments can be grouped only if they have the same holders, so copysets must stay fixed while workers fail.

## Options

| Option | Assessment |
| --- | --- |
| The ring, with racks interleaved | Not built. Removing a worker shifts every later worker of its rack, which changes about 120 copysets instead of 6. |
| A ring in hash order that skips used racks | Not built. Changes are local, but shares are uneven. |
| Repair each group to a random worker | Not built. It is the fastest repair, but one machine's 180 groups make 180 new copysets. |
| A table in the catalog, and a copyset index in each group | Chosen |

With the table, where a group belongs is a function of the catalog. Third copies, repair, draining, rebalancing and the move
to new racks became one rule: copy to the copyset's workers, then delete the other copies. The separate rebalancer is gone.

A new table starts from random permutations, which are exactly balanced. A local search then swaps workers within a column
to remove shared machines, racks, neighbors and repeated pairs, so the balance stays exact. The unit test builds 14 tables
of 2 to 1,000 workers in 37 ms. When the table grows, jump consistent hashing moves just enough groups to the new rows.

## Repair time

A lost worker's six slots go to six different substitutes, and each copies from both remaining holders. At the target each
substitute receives 435 GB. At a third of a 1.25 GB/s link that takes 17.4 minutes, which leaves 10 minutes of grace for a
reboot within the goal of 30. Two substitutes per slot would halve the time, but 100 repairs would then leave 2,600
copysets.

`RepairPlannerTest` runs the real planner against modelled workers that copy at that rate, so its times are estimates. It
loses 100 of 1,000 machines, five at a time. Each repair ends within 30 minutes, at least 50 of the 60 holders send, and at
most 2,050 distinct sets of holders remain.

## Costs

- A worker that returns within the grace period with an empty disk receives all its data itself: 104 minutes at that rate.
- Shares are equal by slots, not by bytes. Disks of different sizes fill unevenly until the reserve diverts new data.
- The release did not record where a segment belongs. After an upgrade each segment gets a copyset by hash, so a large
  cluster copies most of its data once, in the background.
