# What a fault costs the nightly batch

Commit 2b94f68 on 16 cores of a 32-core virtual machine that ran nothing else, with 100M flows and 20M link events on its
disk. That commit precedes the single session for local workers and the load-adaptive failure detection
(`thousand-workers.md`). The last section repeats the runs. Every result and sort checksum equalled those of the
fault-free run; the oracle was not used.

## One of 100 workers

`python -m bench.fault_cost --data data --cores 16 --workers 100 --repeat 5 --no-check`. A timeout ended it after three of
the five moments. The failed process stays down until the batch ends.

| fault at, s | killed, s | paused, s |
| --- | --- | --- |
| 5.3 | 41.3 | 48.1 |
| 13.8 | 54.7 | 65.3 |
| 23.0 | 50.9 | 53.7 |

The fault-free runs between them took 52.6, 46.0 and 91.6 s. The worst run with a fault is 1.24 times their median and 1.42
times the fastest, against a goal of 1.2.

## The leader

`--leader --cluster-options='--coordinators 3'` on 16 workers, while one client commits a small batch four times a second.
One run each.

| fault at 10.5 s | batch, s | slowest ingest, s |
| --- | --- | --- |
| none | 41.9 | 6.05 |
| killed | 37.7 | 5.75 |
| paused | 30.2 | 3.51 |

## Why these runs settle little

The fault-free runs vary more than the faults cost, and ingest stalls for seconds without any fault. The disk is the likely
cause, though that was not tested: CPU time stayed at 566-618 s while wall time doubled, and a batch writes 19-24 GB to the
disk that also holds etcd's log.

## On tmpfs

Commit 1517879, while tests ran on the machine's other 16 cores. With 100 workers on 12 cores the fault-free runs took 26.6, 24.7 and
30.5 s.

| fault at, s | killed, s | paused, s |
| --- | --- | --- |
| 2.7 | 28.0 | 28.5 |
| 7.4 | 28.4 | 31.5 |
| 12.4 | 29.0 | 32.0 |
| 17.3 | 30.6 | 31.1 |
| 22.2 | 29.5 | 30.4 |

A pause costs up to 3 s more than a kill, which is about the heartbeat timeout. Its worst run is 1.203 times the fault-free median. No
attempt has been made to shorten that. The leader, on 16 workers and 16 cores:

| fault at 7.7 s | batch, s | slowest ingest, s |
| --- | --- | --- |
| none | 15.5 | 0.26 |
| killed | 15.7 | 0.52 |
| paused | 17.4 | 3.30 |

The ingest stalls without a fault are gone here, which fits the disk as their cause, though the commit differs too.

## Shortening detection

To see the fixed cost of a fault above the noise, these runs use 2M flows on 100 workers and 16 cores, on tmpfs. The
figures are the seconds added to the fault-free median of 4.6 to 4.8 s, at five moments.

| version | killed | paused |
| --- | --- | --- |
| before | 1.0, 1.5, 0.8, 1.7, 1.5 | 2.0, 2.7, 2.5, 2.3, 2.3 |
| both changes below; each affects only its own column | -0.3, 0.3, -0.2, 0.2, 0.1 | 1.0, 0.5, 1.4, 0.8, 0.7 |

**A wrong guess: a kill is noticed in 0.3 s.** That held only on an idle cluster. The log showed all five kills noticed at the
full heartbeat timeout, since the leader watched a connection only while it held a poll on it. The likely order is that the
dying worker's peers fail first, and the commands that follow answer the poll. The watch now outlives the response.

**A paused worker's session ends early.** A shorter heartbeat timeout was rejected on paper: two lost TCP segments take
0.6 s, every mistake restarts readers at the expense of the round budget, and storage would start copying. Instead only the
scheduler acts early, on 0.6 s of silence after a response, and its first mistake suspends that for a minute.

## At full size, after those changes

100M flows on 100 workers, on tmpfs. Each cell lists the five moments in order; the fault-free runs precede the first, second and fourth.

| machine | fault-free, s | killed, s | paused, s | worst over the median |
| --- | --- | --- | --- | --- |
| faaad64, 9 cores of a Zen 5 on which a full build and tests started meanwhile | 33.5, 35.4, 40.9 | 31.8, 40.8, 44.2, 43.3, 43.7 | 32.3, 41.7, 45.1, 45.5, 45.2 | 1.25, 1.29 |
| 8912aef, 16 cores of an idle Zen 3 | 23.1, 22.9, 20.3 | 22.4, 21.5, 22.7, 20.7, 20.9 | 24.5, 20.6, 21.7, 22.9, 20.4 | 0.99, 1.07 |
| cdfe76f, 10 cores of an idle Zen 3 | 39.6, 35.2, 34.2 | 36.3, 34.1, 32.4, 32.1, 32.3 | 35.6, 32.9, 34.4, 31.8, 33.3 | 1.03, 1.01 |

The first row misses the goal, but its fault-free runs drifted by 22% too, and so did their CPU time.

With the leader killed or paused on the busy machine, the slowest ingest took 0.77 and 0.66 s, and 3.17 and 3.35 s. The batch took
26.6 and 27.3 s, and 35.6 and 51.0 s, against 31.1 s without a fault. Builds started on the same cores during those runs, so they do
not show the batch's own stall; the earlier 0.2 and 1.9 s do.
