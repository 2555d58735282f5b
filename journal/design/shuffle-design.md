# Pull, prefetch, sorted slices and wire codecs

## Problem

On 16 machines the sort's shuffle used 60-72% of the all-to-all bandwidth (`real-machines.md`). The goal is 80%, at no more than 24
bytes per record. Reducers started after the last scan, and a link capped at 1 Gbit/s lost more for an unknown reason.

## Method

16 virtual machines of 4 cores, one worker of 8 GiB each, mutual TLS, 320M flows, `sort.json` with `run --output --distributed`.
Tunnels use the machines' own cores, the machines' speeds differ by up to a factor of 2, and the all-to-all rate of one cluster
moved between 102 and 168 MB/s within 15 minutes. Variants alternated within a series; compare only within one table.

**The share** is defined as before: the round's `network_bytes` per machine, over the time from the first to the last shuffle byte
on any machine, over the all-to-all rate. Repeated and unused bytes do not count. The all-to-all rate is 500 MB over the time until
the last machine has received that much from all others over plain TCP; it is the median of the runs within the same series. That
rate includes the slowest machine's tail, so it is well below the 250-330 MB/s of its own first second, and a share can pass 100%.

Interface counters are now read every 20 ms instead of every 500 ms. The first byte is the last reading before any machine has
received 512 KiB in the round, and the last byte the first reading after which none receives that much more. Since this definition
does not charge pull for its idle scan, *of the round* divides by the round's whole duration instead.

Every run had the same checksum. Commit a175e4e has all variants, behind `sort.force_*` failpoints.

## Options

- **Pull.** Each task requests its input from all producers at once, after the scans.
- **Prefetch**, a push to the reducer's disk that the reducer drives (`docs/internals/shuffle.md`). Mappers keep their files.
- **Sorted slices**, which the codec delta-codes, against rows in scan order.
- **LZ4 or zstd level 1** on each chunk (8dc86e4, removed in 0b29b80).

A push into the reducers' memory was not built: the caps may be below the shuffle's size, and waiting reducers would hold the memory
that a repeated scan needs. Reducers sort sorted slices again; a merge was slower in `sort-design.md`.

## One host

16 workers of 110 MB on 16 cores, 20M flows, tmpfs, three runs each. A worker of this size has one prefetch thread.

| variant | bytes per record | worker core-s | job, s | with a worker killed at 0.25 s |
| --- | --- | --- | --- | --- |
| pull, unsorted (chosen) | 22.1 | 4.9-5.1 | 0.65, 0.84, 0.68 | 0.74, 0.75, 0.71 |
| prefetch | 22.3 | 6.1-6.3 | 0.81, 0.74, 0.70 | 0.74, 0.88, 0.76 |
| sorted | 20.1 | 5.5-5.8 | 0.66, 0.72, 0.68 | 0.70, 0.71, 0.77 |
| LZ4 | 20.9 | 5.5 | 0.69, 0.66, 0.71 | |
| zstd | 19.9 | 6.5 | 0.76, 0.77, 0.72 | 1.11, 0.89, 1.21 |
| sorted, zstd | 18.6 | 6.8-7.1 | 0.74, 0.79, 0.72 | |

Wall times at this size barely separate the variants, so the least CPU time decides.

## Real machines

Unlimited link, all-to-all 153-168 MB/s. The last column kills every process of one machine 2 s into the job.

| variant | bytes per record | server core-s per machine | job, s | share, % | of the round, % | killed, s |
| --- | --- | --- | --- | --- | --- | --- |
| pull, unsorted | 20.4 | 4.9-5.1 | 3.92, 4.08, 4.56 | 87, 97, 76 | 58-68 | |
| pull, sorted | 18.9 | 5.3-5.4 | 4.52, 3.73, 5.22 | 71, 97, 59 | 46-67 | 6.27, 5.60, 7.18 |
| prefetch, unsorted | 20.8 | 6.4-6.5 | 4.39, 4.15, 3.96 | 67, 76, 71 | 60-69 | 3.90, 4.27 |
| prefetch, sorted | 19.0 | 6.5-6.9 | 4.14, 3.81, 4.02 | 66, 70, 68 | 62-65 | 4.28, 4.94, 4.68 |
| the same, LZ4 | 18.7 | 7.1-7.4 | 4.03, 4.09, 4.27 | 64, 66, 63 | 59-60 | |
| the same, zstd | 18.1 | 8.3-8.4 | 4.55, 4.40, 4.42 | 56, 56, 57 | 51-54 | 4.98, 4.51 |

Links of 1 Gbit/s, all-to-all 101-114 MB/s:

| variant | job, s | share, % | TCP timeouts in the cluster |
| --- | --- | --- | --- |
| pull, sorted | 7.14, 6.67, 6.60 | 56, 63, 62 | 1,026-1,778 |
| prefetch, unsorted | 6.16, 4.61, 4.46 | 64, 88, 91 | 0-4 |
| prefetch, sorted | 6.17, 5.02, 4.32 | 59, 83, 88 | 3-11 |
| the same, LZ4 | 4.80, 4.55, 4.61 | 77, 84, 81 | 10-19 |
| the same, zstd | 5.83, 4.90, 4.92 | 59, 74, 72 | 30-39 |

**The unexplained loss was incast.** Eight tasks each ask 15 producers for 600 KB at once. The link's queue overflows, about 30,000
segments are sent again, and connections sit in retransmission timeouts. The prefetcher has one request per producer in flight.

Sorted and unsorted slices tie, so the planner's rule stays, and gives fewer bytes. Neither codec wins: sorted slices leave them
2-5%. The cap at which they would win was not sought.

## Each later change's own gain

At first prefetch did not win on the unlimited link, where CPU time is the limit. The 12 nightly sorts took 23.7 and 19.4 s against 19.6
and 16.9 s under pull. Tunnels and TLS slow the scans to 0.85-2.15 s, and every reducer waits for the slowest.

| change | without, s | with, s |
| --- | --- | --- |
| Cork TLS responses, which had one packet per 16 KiB record | 4.43, 4.23, 4.82 | 4.19, 4.25, 6.63 |
| Flush every 1M rows, not 3.6M, for a shorter backlog at the barrier | 4.19, 4.25, 6.63 | 3.73, 4.01, 4.22 |
| Let an idle thread take a slower worker's task, which wastes 4-7% of the bytes | 4.38, 3.86, 4.86 | 3.73, 4.01, 4.22 |
| Take such tasks before a thread is idle (one line, never committed) | 4.15, 3.92 | 4.10, 4.07 |
| Weight scans and tasks by each worker's rate in the previous round | 4.15, 3.92 | 3.54, 3.50, 3.63, 3.46 |
| The same at 1 Gbit/s | 4.52, 4.30 | 4.57, 4.58, 4.02, 4.05 |

Corking has no gain in wall time that the noise would show. It is kept for 0.1-0.2 core-s of tunnel time in two of three pairs. Copies
also reuse pooled scratch files, which was not measured alone. With that the 12 sorts took 19.3 s against 20.3 s under pull (one run
each), and with the weights 17.6 and 16.5 s.

The weights are rates of whole tasks, waiting included, and not processor speeds: with those, fast machines would get more bytes than an
equal link carries. They live in the leader's memory, so the first sort after a start or a leader change has equal shares. It took
4.6-5.9 s on new workers.

## First result

With all these changes on top of commit a829dbb, at 18.9 bytes per record:

| link | all-to-all, MB/s | runs | job, s | share, % | median |
| --- | --- | --- | --- | --- | --- |
| unlimited | 128-146 | 5 | 3.30-4.12 | 79, 88, 72, 84, 92 | 84% |
| 1 Gbit/s | 100-110 | 15 | 4.06-5.94 | 64-86 | 74% |

**The goal holds for the median on the unlimited link, not for every run, and is missed at 1 Gbit/s.** The unlimited figure also depends on
the day's all-to-all rate: the shuffle's 97-123 MB/s would be 62-78% of the 157 MB/s measured earlier.

At 1 Gbit/s the link runs at 110-120 MB/s from 0.4 to 2.8 s. In the slow runs that were inspected, a few of the last tasks then take 1.1-1.8 s
instead of 0.3-0.5 s, with the network idle. A task that a worker takes over is pulled, on new connections into a full link, and a lost
handshake packet costs TCP's initial timeout of 1 s. That cause is inferred from the counters and the durations. It would also explain
the 88-102% of six runs just before these, whose workers still had idle connections from earlier pulls. The next step is to send such
tasks through the prefetcher's open connections; see the second pass.

Killing every process of one machine at 1, 2.6 and 2 s gave 3.65, 3.52 and 3.87 s, with 6-9% repeated bytes and the fault-free checksum.
After the last, DuckDB checked the 640 parts on the 15 other machines: their manifests, the order within and between parts, and the
multiset of rows against all 16 inputs. Fault schedules 0-17 passed with prefetch forced, before the pooled files and the weights,
and schedules 18-25 after.

## Second pass

The same method and data, on other machines, whose all-to-all rate was 157-270 MB/s. Against that rate the code above reached only
about 55%: 112-122 MB/s, in jobs of 3.25-3.53 s. The tasks' own times showed why. The link follows the scans, which end after 1.4-2.2 s and
are limited by CPU. The parts then take 0.7 s, and tasks that were taken over moved bytes until the round's last moment.

Each variant needs a restart, after which the first run takes 3.6-4.6 s, with 2-6 more core-seconds of kernel time per machine. The tables
leave it out. Compare only within a row.

| change | link | without: job, s | MB/s | with: job, s | MB/s |
| --- | --- | --- | --- | --- | --- |
| A task that is taken over uses the prefetcher | unlimited | 3.53, 3.25, 3.46 | 112-122 | 3.04, 3.00, 3.12 | 127-131 |
| The same | 1 Gbit/s | 4.36, 4.30, 4.80 | 81-92 | 4.03, 3.94, 3.94 | 99-101 |
| A worker keeps its next 2 tasks per thread | unlimited | 3.04, 3.00, 3.12 | 127-131 | 3.24, 3.02, 2.83, 3.17 | 131-149 |
| 4 instead of 2 | unlimited | 2.65-2.95, median 2.74 | 168-192 | 2.74-2.91, median 2.78 | 166-202 |
| The same | 1 Gbit/s | 3.92-4.14 | 101-109 | 3.98-4.05 | 103-109 |
| Slices are sorted only while readers lag | unlimited | 3.39, 2.98, 2.77, 2.92, 2.84 | 150-182 | 3.06, 2.80, 2.83, 2.79, 2.84 | 154-174 |

The first change confirms the inferred cause: a machine opens 2 connections per sort instead of 5-13. **The two reservations do not
shorten the job.** They remove repeated bytes, 2-7% of the shuffle before and none in most runs after, and since those were the last
bytes, they raise the share by more than they gain.

**Sorting slices by the readers' lag.** Never sorting took 2.81-3.26 s against 2.83-3.24 at 230-250 MB/s, with 0.4 core-s less user time per
machine and 12% more bytes. So the right choice depends on a rate that the planner does not know. A producer now averages the age of the oldest run that
each request lacks, and sorts above 0.2 s. A first rule, to skip sorting while any one reader had nothing to copy, was replaced because one
fast reader decided for all. A scan of one second is too short for either rule: about half its rows are sorted on both links, at 21.3 bytes
per record against 20.0 and 22.5. At 1 Gbit/s that costs 6% more bytes than always sorting, and on the unlimited link its gain of
3-8% in three series is close to the noise. It is kept for longer scans, where that start matters less; those were not compared.

These gained nothing:

| attempt | without, s | with, s |
| --- | --- | --- |
| Scan threads share the blocks of the last segments (9e049e1, removed in cafd36b) | 2.62-3.14, median 2.74 | 2.74-2.91, median 2.78 |
| The same on one host: 2 workers of 8 threads, 20M flows, a busy machine | 0.38-1.24 | 0.50-0.95 |
| An extra flush at 15/16 of the scan, for a shorter backlog (never committed) | 2.79-3.06 | 2.67-2.94 |
| Scans weighted by the square root of the workers' rates, or not at all (never committed) | 2.83-3.24 | 2.93-3.28; 2.92-3.31 |
| CUBIC instead of the machines' BBR, by `sysctl` | 2.81-3.26 | 2.60-3.09 |
| Reservations that last 1 s after a worker's last start (never committed) | 2.66-2.99 | 2.66-3.22 |

The variants did not alternate; most ran after their controls, and the same build differed by as much between two series. What remains is the spread of the scans, 0.9
to 1.7 s for equal work, which changes from run to run, so weights cannot remove it. Handing out the last segments as workers finish
would, but each such attempt is one more source for every task. It was not built. Fault schedules 26-34 passed with prefetch forced, and
`real-machines.md` has the final figures.

## Wrong guesses

- **Overlap is a gain in itself.** Where the processors are the limit, it only moves the network's CPU time into the scan, and adds a file.
- **The first series measured the shuffle.** Third replicas were still being copied at 10-40 MB/s. Later series waited for them.
- **A timeout is enough for a silent producer.** With several rounds open, requests to it held all prefetch threads of a small worker, and a
  test took 13 s. The leader now cancels that source, and the test takes 2 s; failure detection also became faster in between.
