# Key windows on ordered segments

## Problem

The flow-key sort moved 95 disk bytes per flow, and the batch 524. With 17.9 stored and 20.4 exported, the sort's floor is 38.3.

## Design

- A window is consecutive parts. Its scan reads the key range between their splitters, and gets only those splitters.
- Sorts that share a scan keep their own splitters, and the scan reads the hull of their ranges. Disjoint scans would read
  each row exactly once, but a part at a boundary would keep a third window in memory. They were not built.
- Adjacent scans overlap, so each adds only a half-open key range to the input totals. The totals check the routing and
  the shuffle, but not the segment reader's choice of blocks.
- A leading time bin makes a window up to three scans: the rest of one bin, whole bins, and the start of another.

## Bytes per flow

`bench.disk`, 32M flows on 4 workers of 128 MiB. One run each with `--no-check`; the tests compare windows with the oracle.

| Step | Batch | Sort |
| --- | --- | --- |
| 0.3.1 | 524 | 95 |
| Ordered segments and windows, 2 threads | 395 | 69 |
| Admission waits instead of evicting, statistics share no window's scan, no full scan for the sample; 1 thread | 320 | 38.4 |

Leaving memory for the parts in the plan was not enough: admission filled it with more tasks, and evicted 82% of the windows' bytes.
The last row's changes were not measured separately. The batch misses its target of 300: it reads 75 from segments, moves 136 through
scratch files and exports 109. The compact encoding for slices would save about 25, at 34 ns per row; it was not tried.

Two checked runs gave 38.0 for the sort, and 70-72 for the five sorts that start with `src_addr`. Those read 25 bytes from segments instead
of 18, presumably because of the hulls' overlap. The holdout batch on 64 MiB reads the stored bytes 5.8 times (one unchecked run).

The sort alone on cached data, one run each on a loaded host. All checksums were equal.

| Cap, MiB | 32 | 48 | 64 | 128 | 256 | 512 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Windows | 1 | 1 | 30 | 12 | 6 | 3 | 1 |
| Scratch written, bytes per flow | 20.8 | 20.3 | 0 | 0 | 0 | 0 | 0 |
| Cluster's CPU seconds | 9.5 | 6.6 | 9.1 | 6.5 | 6.4 | 5.8 | 6.9 |

64 MiB was a cliff, so windows below 12 MiB per worker are now used only if the shuffle exceeds the page cache.

## The night (simulated estimates, no faults)

| Plan | 1,000 machines, hours | 50 machines, hours (the disks' work) |
| --- | --- | --- |
| 0.3.1 | 3.0-3.3 | |
| Parts sized by region, extents of 160 KiB, no windows | 2.35 | 1.93 (1.82) |
| The same with 240 KiB | 2.42 | 1.93 (1.82) |
| Windows for parts of any size | 3.20 | 2.06 (1.64) |

The guess that windows would decide the night was wrong. On 1,000 machines a window had 1.25 parts per worker, so nothing overlapped.
That run also overstated the reads of ten windows. Windows now need single-threaded parts, which would take about 800,000 parts there.
At 20,000 operations per second, a window's 15 reads per segment also cost most of what the scratch files do.
On 50 machines a window took 26 s for 11 s of disk time, probably because each simulated message takes 5 s.

[Windows on full machines](windows-on-full-machines.md) describes how they later won.

Not built: one shuffle for sorts with a common leading column, and windows for sorts that lead with the time.
