# The threads of a sort on small workers

## Problem

A routing scan divides its partition buffers among its threads, and a slice needs at least 64 rows. So more threads allow fewer ranges, and thus
fewer parts. The planner's output for the flow-key sort of 100M flows on 16 workers of 128 MiB showed the effect:

| Threads | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| Parts | 336 | 352 | 640 | 320 | 128 |
| A part's share of the task memory | 0.32 | 0.31 | 0.25 | 0.45 | 0.90 |
| Key windows | Yes | Yes | Yes | No | No |
| Threads that are chosen now, all with key windows | 1 | 2 | 4 | 6 | 6 |

## Decision

While a range exceeds a sorter's memory, the planner tries a quarter fewer threads. It takes a count whose estimated time, the greater of the CPU's and the disk's, is 15%
lower. These are plans; their times were not measured.

- Going down to one thread was tried. The estimate then chose it for cached data on workers of 48-80 MiB, because it assumes a disk. The floor is now two.
- A sort that spills with every count keeps all threads, as do workers with large windows, whose parts have several threads anyway.
- Windows on cached data now need 10 MiB per worker instead of 12. At 96 MiB, one thread had 12.1 and two had 10.8.

Not built: partition buffers that the threads share, which would remove the choice.
