# Keeping huge pages between tasks

## Problem

In the first profile of a full sort, the largest item was the kernel zeroing huge pages: 46-58 of the workers' 280
core-ns per record, for about 47 bytes of fresh memory per record. Zeroing alone should have cost 3 ns.

The machine is a virtual machine with free page reporting: two seconds after a huge page is freed, the host takes it
back, and the next touch faults it in again.

| first touch | seconds per GiB |
| --- | --- |
| huge pages, 3 s after they were freed | 1.2-2.6 |
| huge pages, just freed | 0.05 |
| 4 KiB pages | 0.6 |

## Options

| option | result |
| --- | --- |
| No huge pages | 0.6 s per GiB on every task, an estimated 28 ns per record, plus TLB misses in the gathers. Not built. |
| Fresh mappings per task | The first version. I expected a reducer to get the previous one's pages back while they were warm; the profile showed that enough of them were cold. |
| A pool of pages in the worker | Chosen. Zeroing left the profile. |

`ScratchArray` takes pooled 2 MiB pages and moves them into place with `mremap`, so the mapper's one large buffer
becomes the reducers' several small ones. It is not initialized, which also saves the zeroing. Every reservation against
any `MemoryBudget` shrinks the pool first, so pooled plus reserved bytes never exceed the worker's task memory, and the
cap holds as before.

Workers' system time for 100M flows fell from 7.6-8.2 s to 6.4-6.9 s in back-to-back runs, where the kernel's pages are
at their warmest, and from 12-14 s in the runs that followed a pause. The first sort on a new worker still pays for its
first pages: 11.8 s, and 2.67 s of wall time against 2.32-2.44 s.

The pool holds memory, never results. An idle worker keeps up to its task memory, and at most 8 GiB.
