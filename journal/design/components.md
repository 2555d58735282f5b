# Components: one contraction primitive

## Problem

Components must finish within the round budget for any graph, including a path of 10M devices on workers whose table
holds 600,000. The same code should contract across workers and on one worker's disk, and carry sizes and membership.

## Options

| Option | Why not, or why |
| --- | --- |
| Large-star and small-star | Not built. No device is ever dropped, so every step sorts the whole graph. |
| Relabel each device to its lowest neighbor | Not built. A phase takes two keyed exchanges, so a budget of 3 has no room for one. Membership needs a backward pass over all phases. |
| Load rows into union-find, eliminate the devices whose rows are all there, send the rest on as stars | Chosen. One exchange per step, and no sort. |

With no device eliminated, the chosen step is the spanning-forest filter, so it also serves the first round and the
middle round of `two_level_forests`. On disk, ranges of a random order are eliminated from the highest down, now by a kernel of its own (see the last section). Across
workers, a star's center is *pinned* by a row to its owner, and all other devices are eliminated at once. Eliminated
devices travel as a weight, and with membership as one row each, so no backward pass is needed.

A full table cannot be flushed early in a middle round. Its output would depend on the order of the input, and a
consumer that mixed two attempts could miss a pin. Such a task forwards its rows unchanged, and adds pins.

Wrong guess: a round was expected to halve the devices of a path. Devices left of 20,000, with 64 tasks:

| After round | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| path | 13,172 | 9,058 | 6,428 | 4,645 | 1,413 |
| sparse random | 8,841 | 4,071 | 2,162 | 1,116 | 75 |
| dense clusters | 18,121 | 2,038 | 674 | 47 | 0 |
| star | 64 | 1 | 0 | 0 | 0 |

The planner uses 0.75 per round.

## Measurements

All on 16 cores of a busy shared host, from submission to result. A path of 10M devices on 16 workers of 32 MiB, one run
each; the highest peak of a worker was 23.3 MiB:

| Budget | Rounds used | Seconds | Spilled by the last task |
| --- | --- | --- | --- |
| 2 | 2 | 6.7 | 1,057 MiB |
| 3 | 3 | 5.5 | 813 MiB |
| 6 | 6 | 3.0 | 314 MiB |
| 20 | 11 | 1.7 | 0 |
| 3, with membership | 3 | 16.3 | 2,552 MiB |

100M benchmark events (5M devices, 7.6M links) on 16 workers of 110 MiB. DuckDB with SciPy took 8.7-10.3 s.

| Version | Seconds | Workers' user CPU | Shuffled |
| --- | --- | --- | --- |
| `forests`, last merge on disk | 2.7-3.1 | 7.3-8.9 s | |
| `contraction`, direct-mapped link cache | 1.9-2.5 | 9.7-11.3 s | 1,040 MiB |
| Two-way cache that protects repeated links, a cheaper hash, sizes counted on insertion (together) | 1.7-1.9 | 7.7-8.7 s | 880 MiB |

In three alternating runs of `bench.compare` with every answer checked, the last version took 1.71-1.77 s and DuckDB with
SciPy 12.3-14.3 s. Against the peer's best time of 8.7 s, the ratio is 5.

Wrong guess: the scan's cache was expected to matter. From 512 KiB to 16 MiB it cuts the shuffle from 1,535 MiB to 880
MiB, but the time on one host stays at 1.7-1.8 s, because its misses cost what the saved bytes would have. It stays
large for real networks. The last merge takes 0.45 s, about 130 ns per remaining row, which is memory latency.

The eight nightly jobs on 20M events take 0.44-0.48 s together. Their events carry a bit per job, so they are netted once.

## Crossover between sketches and forests

Random graphs of 4,000 devices with 64-bit IDs, on 4 workers. Medians of 3 runs.

| Mean degree | Links | `sketches` | `forests` | `single` |
| --- | --- | --- | --- | --- |
| 16 | 32,316 | 4.0 MB, 0.27 s | 0.55 MB, 0.06 s | 0.52 MB, 0.03 s |
| 64 | 128,531 | 6.8 MB, 0.42 s | 2.1 MB, 0.04 s | 2.1 MB, 0.05 s |
| 256 | 510,585 | 11.6 MB, 0.63 s | 8.3 MB, 0.08 s | 8.2 MB, 0.13 s |
| 1,024 | 2,046,739 | 12.7 MB, 2.2 s | 32.9 MB, 0.24 s | 32.9 MB, 0.49 s |
| 3,999 | 7,998,000 | 15.7 MB, 5.9 s | 128.5 MB, 1.25 s | 128.4 MB, 1.87 s |

Sketches send less from a degree of about 400, which is 100 links per device and worker. Two choices bring that down
from the thousands that a textbook layout needs. A cell stores the sum of the two device hashes, which the decoder
resolves against its device table, and the decoder fetches columns only until one certifies the answer. On one host
sketches never win on time, since each link updates two cells in each of 57 columns. `single` is the fastest up to
about 60,000 events.

## The path of 10M devices on every plan

On 5 workers of 1 GiB and 2 threads, one run each: `forests` 2.2 s in 2 rounds, `two_level_forests` 2.6 s and `contraction` 2.1 s
in 3. Each found one component of 10,000,000 devices. `sketches` is refused, since one column would take 16 GiB.

## A large graph on small workers

The nightly jobs were refused for 256M events on 1,000 workers of 32 MiB. `tercet generate` gives that log 64M devices,
and the planner compared twice an upper bound of the last merge's rows, about 12 GB, with an eighth of a machine's disk.

The last merge cannot be spread out in general: no algorithm is known that tells one long cycle from two in a constant
number of rounds when no machine can hold the devices. But both sides of the comparison were wrong. One task can use the
whole file system, which the other workers share only on paper. And the bound counted two rows for every link, as if all were
dead, although the contraction round removes those. On 4 machines it predicted 127 MB for a last task that received 42.

The eight jobs on 256M events and 1,000 workers on 16 cores, one run, with a peak of 22.3 MiB:

| Round | Tasks | Seconds | Received for the unfiltered job | Spilled |
| --- | --- | --- | --- | --- |
| net | 231 | 14.2 | an eighth of 4.2 GiB | |
| contract | 4,331 | 23.5 | 4.1 GiB | 0 |
| merge | 8 | 45.6 | 1.3 GiB | 6.6 GiB over all passes |

`real-machines.md` has the checked run, in which the merge took 175 s of a batch of 204 s. The next section replaces that merge.

## A faster merge on disk

The merge above ran the contraction's union-find table on one range of ranks at a time. It took 450-600 ns per input row, for
three reasons. Both devices of a link took a slot, so a range could hold few of its own. With at most 48 files per split, all
rows were divided twice. And each range scanned and cleared its table, and hashed every device several times.

| Option | Why not, or why |
| --- | --- |
| Spread the merge over workers | Not built. A component can span any two shares, so joining them takes another round, and the budget has none left. |
| Let the contraction round write one partition per range | Not built. The last task would send a request per range to each producer: 256 x 769. |
| Route the first round by device, to gain a contraction round | Not built. A hub's links would reach one task, against the load bound, and a round only halves the rows. |
| Skip the contraction round, now that the merge is faster | Measured below. It saves CPU time and costs wall time. |
| Keep only the range's own devices, each with its lowest neighbor, and splice a second neighbor to the first | Chosen, in commit 3dea3a8. One probe per row. |

The chosen table cannot join devices of lower ranges, so equal rows would multiply once a large component forms. A direct-mapped
cache of 48 KiB combines them. Devices are stored as their ranks, which are invertible, so none is hashed twice. The stacks of
all ranges share one file of 12 KiB pages, which are reused: overwriting a cached page is cheaper than allocating one, and the file
stays about the size of the input. These parts were built together, and have no figures of their own.

The kernel alone, on 30M devices with 9 MiB, in CPU ns per input row. Six runs shared 8 cores of a busy Zen 5.

| Graph | Before | After | Rows spilled per input row, before and after |
| --- | --- | --- | --- |
| Path | 780 | 166 | 5.6, 3.9 |
| Random, 1.5 links per device | 873 | 232 | 5.7, 6.6 |
| Sites of 8 with Zipf links between them | 624 | 187 | 4.2, 5.2 |

Those runs had 128 stacks and still divided their rows twice. With 13 MiB and 256 stacks, the last graph spilled 2.3 rows per row and
took 126 ns (202 in a run under `perf`). So pages now shrink, down to 3 KiB, when that avoids a second split. Of what remains, about
a third is the loop over rows, whose probe waits for the L3 cache, and over a third is the kernel's copies and page cache.

The unfiltered job on logs of `tercet generate`, with 16 workers of 32 MiB on 8 cores and tmpfs, one run each. Results, and a checksum
of the membership rows of the smaller log, were the same before and after. `tests/test_components.py` checks smaller graphs against SciPy.

| Events | Devices | Last task receives | Merge at 3886880, s | After, s | Spilled before and after, GiB |
| --- | --- | --- | --- | --- | --- |
| 64M | 16M | 0.33 GiB | 6.1 | 1.9 | 1.2, 0.8 |
| 64M, with membership | 16M | 0.43 GiB | 16.7 | 4.6 | 3.0, 2.6 |
| 256M | 64M | 1.3 GiB | 40.0 | 9.6 | 6.3, 3.5 |
| 256M, with membership | 64M | 1.7 GiB | not run | 27.2 | 10.9 after |

With 1.2 or 3 MiB, the same graph needs two splits and takes 254-263 ns per row. On workers of 110 MiB, the merge of the 64M
events below went from 3.3 to 2.1 s. That of 100M benchmark events fits the union-find table, and took 0.36-0.50 s before and 0.29-0.44 s after.

Wrong guess: ranges that fit the L2 cache, with their pages in memory, were expected to beat one large table. With 200 MiB they took
78-144 ns per row on 100,000 to 4M devices, and the union-find table 60-78. So that table still completes every graph that fits it.
If the estimate was too low for it, the task reads its input again.

**Fewer contraction tasks** (ffb5d35). Their number assumed two new devices per row, but a key is in only one table. With keys
bounded by the device estimate, the unfiltered job on 256M events has 769 tasks instead of 1,538.

The eight jobs on 256M events and 1,000 workers of 32 MiB on 16 cores, one run each:

| Round | The table above: tasks, s | Commit 37ad4f3: tasks, s |
| --- | --- | --- |
| net | 231, 14.2 | 231, 17.6 |
| contract | 4,331, 23.5 | 3,050, 19.1 |
| merge | 8, 45.6 | 8, 10.8 |

The first round did not change, so its difference shows the noise between the two runs. The new merge has not run on
real machines. It remains an exception to the load bound, and still grows with the graph.

**Is the contraction round still worth it?** On 16 workers and 16 cores, against the forced `forests` plan:

| Log | Jobs | `contraction`: s, CPU s | `forests`: s, CPU s |
| --- | --- | --- | --- |
| 20M benchmark events, 110 MiB | 1 | 0.28-0.37, 2.6-3.7 | 0.30-0.34, 2.2 |
| | 8 | 0.47-0.49, 5.2 | 0.40-0.45, 3.3-3.6 |
| 64M generated events, 32 MiB | 1 | 4.8, 33.5 | 6.8, 28.5 |
| | 8 | 7.4, 73.1 | 7.2, 54.0 |

It halves the last task's input, which matters more as the cluster has more cores, so the planner's choice stays.
