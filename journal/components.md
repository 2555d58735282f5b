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
middle round of `two_level_forests`. On disk, ranges of a random order are eliminated from the highest down. Across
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

`real-machines.md` has the checked run. With `membership`, every device still passes through that one task.
