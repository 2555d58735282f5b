# Runs on real machines

## Method

Virtual machines of 4 cores (AMD EPYC), 16 GiB and a disk that writes 190-290 MB/s, unless stated. Traffic went through
tunnels that use the machines' own cores, and speeds vary between machines and between runs by up to a factor of 2.
Every cluster ran from the `make package` archive, configured by `cluster init`: mutual TLS, three coordinators and etcd
members on the first three workers' machines, and one worker and one exporter per machine. The client shared the first
machine, except in the fault runs.

Each machine generated and ingested 20M flows and 2M link events with its own seed, so the hot keys grow in number with
the cluster. Times are `elapsed_seconds` of `run --output --distributed` into local disks.

All-to-all bandwidth comes from a plain TCP program in which every machine sends 500 MB, equally to all others at once.
It is 500 MB over the time until the last machine has finished, three times.

## Power loss, partitions, packet loss and clock skew

Eight machines, `--replicas 2`. On a ninth, three clients ingested batches of about 20,000 flows and two ran batches of
one sort and about ten statistics, and every request and reply was recorded. A power loss drops what was not fsynced.

The check: each acknowledged batch, sent again, must return `duplicate` and its sequence; each snapshot must contain
the batches acknowledged before its submission and none begun after its end; and each result, snapshot size and exported
part must pass the DuckDB oracle on exactly the batches up to the snapshot's sequence.

| fault, worst of three runs | longest ingest | longest batch |
| --- | --- | --- |
| none (median) | 0.2 s | 0.5 s |
| power loss on one machine for 5 s, without and with a coordinator | under 4.5 s | under 5 s |
| on two, which hold both replicas of some segments, for 4-5 s | under 4.5 s | 6.2 s |
| on all eight for 4 s | 6.4 s | 7.3 s |
| on four, with all coordinators, for 4 s | 6.5 s | 7.2 s |
| two machines cut off from the other six for 8 s | 8.2 s | 9.6 s |
| one machine cut off for 8 s, one way and both ways | 7.4 s | 6.4 s |
| two workers cut off from each other for 12 s | under 4.5 s | 8.6 s |
| 10% loss with duplication and reordering for 15 s | under 4.5 s | 11.0 s |
| clocks set between -60 and +45 minutes, then power loss on all | 6.6 s | 8.2 s |

The last run, with every fix below: 761 acknowledged batches and none lost; 229 batches of jobs (2,519 jobs) and no wrong
result; no failed request. Two earlier runs lost none of 1,483 batches and had no wrong result in 446, but each had
a mistake of the set-up. In the first, one control machine's `cluster up` met the previous cluster and failed, so nothing
served for 50 s, the first four faults hit no load, and two batches failed because the dataset did not exist yet. In the
second, the client's own disk filled at 156 s, during the clock skew; its 126 requests that failed for that are left out.

## One sort on 16 machines

`sort.json` on 320M flows sends 18.8-19.2 bytes per record, of which 17.7-18.0 cross the network: 355 MB per machine.

| link | all-to-all, MB/s | whole job, s | MB/s from first to last byte | share |
| --- | --- | --- | --- | --- |
| unlimited | 190-196 | 5.75, 3.85, 4.08 | about 140 | 72% |
| unlimited, 16 other machines | 188-221 | 5.32, 4.68, 3.51 | not sampled | |
| unlimited, an earlier build and other machines | 247-279 | 5.45, 4.69 | about 165 | 60% |
| limited to 1 Gbit/s | 111-119 | 6.97, 7.45, 6.28 | about 80 | 67% |

**The goal of 80% is missed.** Rates come from interface counters sampled twice a second, in the last run of each row. On
the unlimited link the middle 1.5 s run at 176-198 MB/s with 3.4 of 4 cores busy and 0.4 stolen, so the tunnels, the sort
and Parquet encoding compete for CPU. The limited link leaves CPU idle, and the cause is not known. A wrong guess: that
prefetched responses stall in small socket buffers. A default receive buffer of 2 MiB gave 8.00, 6.18 and 6.53 s. The
network is also idle during the first second, since reducers start after every scan has ended. `shuffle-design.md` has the cause,
the comparison with a prefetched shuffle, and later figures.

| failure, about 2 s into the job | job, s | repeated bytes |
| --- | --- | --- |
| none | 3.51-5.32 | 0 |
| every process of one machine killed | 4.10 | 5% |
| one machine destroyed, so that it is silent | 17.04 | 8% |

Both had the fault-free checksum. After the second, DuckDB checked the parts on the 15 other machines: order within and
between parts, and a hash of the multiset of rows against all 16 inputs. Its round ended at 7.7 s; see the fixes for the rest.

## One sort on 16 machines, second series

Commit 3df7e89, workers of 8 GiB, three replicas, and 320M flows from `bench.generate`. The share is defined in `shuffle-design.md`; the
all-to-all rate is the median of 3-6 measurements between the runs. Each row starts with newly started workers, and lists every run.

| link | all-to-all, MB/s | job, s | shuffle, MB/s | share, % | median |
| --- | --- | --- | --- | --- | --- |
| unlimited | 233 (219-263) | 4.47, then 2.74-3.55 | 122, 160, 188, 193, 168, 171, 166, 187, 154, 179 | 52, then 66-83 | **73%** |
| unlimited | 258 (224-264) | 4.34, then 2.66-2.99 | 121, 186, 184, 176, 176, 185, 163, 167, 164, 174 | 47, then 63-72 | **68%** |
| 1 Gbit/s | 102 (93-112) | 4.76, then 3.94-4.23 | 91, 103, 107, 103, 105, 109 | 89, then 101-107 | 102% |

The sort sends 20.6-21.7 bytes per record, of which 19.3-20.3 cross the network. At 1 Gbit/s it also has 81-97% of the best all-to-all
measurement.

**The goal of 80% is met at 1 Gbit/s and missed on the unlimited link.** There the shuffle is half again as fast as the 97-123 MB/s that
were 84% of an earlier day's all-to-all rate, but that rate was nearly twice as high on these machines. The limit is CPU. A machine spends 8-9
core-s on the job, tunnels included, and loses 0.8 to the host. The link runs at 205-305 MB/s from 0.25 s until the scans end, which is the
all-to-all rate. The loss is in the first quarter second and in the last half, when only the slowest scan's rows remain.
`shuffle-design.md` has the attempts.

**A killed machine.** Every process of one machine was killed 1.2 s into the job, which took 3.57 s, repeated 3% of its bytes and had
the fault-free checksum. The 640 parts on the 15 other machines were then checked: each against the manifest, the order within and
between parts, and with DuckDB a hash of the multiset of rows against all 16 inputs.

## A sort beyond memory

Four machines of 1 core and 4 GiB, with workers of 1 GiB and `--replicas 2`, sorted and exported 600M flows in 95.6 s (one
run). That is 42 GB raw and 15 GB stored, against 17 GB of memory in all. Each machine read 71 MB/s from its disk and wrote
86 MB/s, and its core was 74% busy with 12% stolen. DuckDB checked the parts' order and their multiset of rows.

At commit 3df7e89, four such machines sorted and exported 400M flows in 80.2 s: 28 GB raw and 10 GB stored, twice, against 17 GB of
memory. The core was 72% busy with 15% stolen. The 764 parts passed the same checks. A slightly earlier build took 62.1 s there, at an all-to-all rate of
70 instead of 52 MB/s, and each machine read 4.4 GB from its disk and wrote 6.4 GB. Each is one run.

## The nightly batch, second series

Commit 4ca46ed on 8 and 32 machines, and 1273611 on 128, with workers of 8 GiB and 3 replicas. The 8 and the 32 ran at the same
time, on different machines. Bytes are those of the interfaces.

| machines | all-to-all, MB/s | seconds | sent per machine | throughput per machine | repeated bytes | one sort, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 86-117 | 29.8, 27.4, 25.9 | 2.2 GB | 100% | 4-6% | 6.0 |
| 32 | 126-136 | 31.8, 28.8, 29.6 | 2.4-2.5 GB | 93% | 6-8% | 4.2 |
| 128 | 58-92 | 50.1, 44.1 | 3.0-3.2 GB | 58% | 6-7% | 4.8 |

On 128 machines, 3.0-3.2 GB at the measured rate take 33-55 s, so the network's limit covers the loss. But the bytes per machine
also grew by 40%, through repeated bytes, F2 partials and third copies that were still being made, and the last components
merge ended 4-6 s after the other jobs. The batch on 8 machines is slower than in the first series, whose all-to-all rate
was twice as high; the two builds were not compared side by side.

A third run on 128 machines took 50.9 s while 32 clients each offered 2M flows every 4 s. All 410 batches were acknowledged,
15.8M records/s during the job, in a median of 1.7 s and at worst 4.1 s.

### 1,000 workers of 32 MiB

The same 128 machines and data, now with all 256M link events: 64.7 GiB stored, or 2,070 caps. They were up in 4.2 s.

| run | seconds | jobs that succeeded | repeated bytes | peak, MiB |
| --- | --- | --- | --- | --- |
| no fault | 206 | 400 | 19% | 27.0 |
| 2 machines (16 workers) cut off at 65 s | 219 | **391** | 55% | 27.0 |
| the same after the two fixes below | 204 | 400 | 2% | 26.0 |

Without a fault the leader used 0.46 cores and 364 MiB. The aborted jobs had passed their round budgets through retries.

**Components released each round's input.** The lost outputs of the second round then needed the first round again, in full.
The inputs now stay until the plan ends.

**Readers formed a convoy.** Healthy workers failed to answer for 8 s, so their output was recomputed and every reader started
again. All readers visited the producers in one cyclic order. The inferred cause: a slow producer collects them, and they then
reach each later producer, with its 19 connections, all at once. Each reader now has its own random order. One run shows the effect.

**Why small workers take four times as long.** A machine opened 92,000 connections against 170-450, and used 431 core-seconds
against 122-147, or about 3 ms per connection. Against the first series, handshakes are resumed, fetches overlap
(`rpc-transport.md`), and a full sort has 1,000 parts instead of 3,000. The sorts now end at 168 s. The last components merge,
175 s on one worker that shares its core, decides the batch.

**Checks.** The shares were summed as below. On 8 machines: all exported rows, percentiles, ranks and components. Heavy hitters
were within the bounds that the shares give, which proved 55 of the 100 lists complete. On 32 machines: 7 sorts. In the last run on 1,000
workers: all exported rows, components, ranks and 47 percentile jobs; the aborted run, whose other results were the same, had all 90
and 20 heavy-hitter jobs checked. Every succeeded job had the same result in all runs on the same data. F2 and distinct counts had no oracle.

## The nightly batch, first series

| machines | flows | all-to-all, MB/s | seconds | bytes sent per machine | throughput per machine | `plan`, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 160M | 187-190 | 26.2, 22.6, 23.2 | 2.05 GB | 100% | 28.0 |
| 8, plaintext | 160M | | 26.1, 23.0, 23.4 | 2.05 GB | 99% | 28.0 |
| 32 | 640M | 210-263 | 31.0, 26.6, 26.3 | 2.25 GB | 87% | 30.5 |
| 128, before the fixes | 2.56G | 41-69 | 66.2 | 2.57 GB | 35% | 255 |
| 128 | 2.56G | 41-69 | 54.4 | 2.53 GB | 43% | 40.0 |

**At 128 machines the network is the limit.** The all-to-all rate falls to a third (83-96 MB/s on the median machine), and
2.53 GB at 41-69 MB/s takes 37-62 s. That rate was measured once, minutes earlier. One sort there took 10.5 and 5.9 s,
against 4.0-4.5 s on 8 and 32 machines. Fetch timeouts and backup attempts repeated 3-5% of the bytes with no fault injected.

**TLS costs nothing measurable** with one large worker per machine, where connections stay open.

**Ingest during the batch.** On 128 machines, 32 clients each offered 2M flows every 4 s. All 640 batches were
acknowledged, 15.8M records/s during the job, in a median of 1.8 s and at worst 4.9 s. The job took 65.9 s, against 66.2 s.

**1,000 workers of 32 MiB** on the 128 machines were up in 8 s. The flows are 1,900 times one cap as stored. Two machines
(16 workers) were destroyed 75 s into the batch, which succeeded in 277 s, within 3 rounds, with 4% repeated bytes and a
peak of 25.5 MiB. After the last two fixes, the 984 survivors ran it in 233 s with no further failure. The leader averaged 0.45 cores from its start, ingest included. That run had 8M link events: on 256M the
components jobs are refused, because the last merge would need more than one worker's share of the disk.

### How the answers were checked

- One run on 8 machines: all 400 results against the DuckDB oracle.
- One run each on 32 and 128 machines, and the run on 1,000 workers: every machine computed its own share of the exact
  answers with DuckDB, and the shares were summed. That covers the exported rows of all sorts (order and multiset hash),
  percentiles, ranks, heavy hitters and components. The exports of one run on 8 machines were checked in the same way.
- F2 and distinct counts do not sum, so they had no oracle above 8 machines. All 392 results on flows were identical on
  128 workers and on 1,000 workers with failures.
- Every other run had the same results as the checked run on the same data.

## Fixes

**A distributed export to local disks stalled** in the first trial, on 4 machines: the client held its acknowledgements until
every part was staged, and the leader limited the unacknowledged parts. The client now lifts that limit for such jobs.

**Components start first across machines.** Their last merge is one task per job, limited by one machine's link. Behind
the sorts it ran from 45 to 66 s on an otherwise idle cluster. The batch went from 66.2 to 54.4 s, one run each, and the
second build had other changes too.

**The time estimate** was 3.9 times too high at 128 machines. It added the eight components merges, which run on different
workers at once, and charged each filtered sort as a full one. It now overlaps merges, assumes that a filter selects a
fifth, and takes routed rows as 0.75 of their stored size. Those two constants are fitted to this workload, and a running
cluster is assumed to move 150 MB/s per machine. The nightly estimates are now within 30% (+21%, +14% and -26% against the
medians on 8, 32 and 128 machines). These are not:

| run | estimate | measured | not in the model |
| --- | --- | --- | --- |
| one sort on 128 machines | 3.1 s | 5.9-10.5 s | the slower network; `--bandwidth 70MB` gives 7.0 s |
| one sort beyond memory | 39 s | 96 s | the disk, and tunnels on a single core |
| the batch on 1,000 workers of 32 MiB | 23 s | 233-277 s | TLS handshakes, spills, and two workers per core |

**A silent exporter** cost each job up to three timeouts of 3 s, one after another, at its publication: 9 s of the 17 s
above, and 25 s of the 277 s. After one timeout, jobs that have no parts on that machine now skip it for 10 s. With that
machine still missing, the sort on 15 machines ended 3.1 s after its round in three runs, and the batch on 984 workers 0.3 s after.

**TLS handshakes were serial.** A small worker keeps few connections, so nearly every fetch needs a handshake, and
`start_call` waited for it: a task that reads from 1,000 workers spent 7 s on an idle network and 43 s during replication.
`begin_call` now advances the handshakes of all prefetched sources together. On the 984 surviving workers the sample round
went from 6.9 to 3.9 s and the routing round from 41.8 to 31.3 s, one run each.
