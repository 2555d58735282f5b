# Shares for queries and batches

**Problem.** Each query was a batch of its own, and a worker alternates among batches. So 64 clients left the nightly a 65th of the turns, and it took
up to ten times as long. In the other direction, a query was interactive only if its whole dataset was small, so a dashboard waited for the nightly's scans.

| Option | Outcome |
| --- | --- |
| One weighted class for all queries in the worker's admission queue | Not built. Tasks are not preemptible, and a small query costs the leader, etcd and the client as much as the workers. |
| A fixed number of concurrent queries | Not built. One closed-loop client at a high CPU priority can still take most of the cluster, and a stalled query blocks the others. |
| A duty cycle by wall time | Not built. Twenty staggered dashboards that mostly wait for the network would look like a full load. |
| **Token buckets on the leader, charged with the tasks' measured time** | Chosen. A query prepays its estimate, so no running query holds a slot that others need. |

One bucket would let a 30-day query's debt block the dashboards for minutes, so there are four size classes, which divide the share.
The gate is after the submission. So deadlines, cancellation and `--no-wait` work as for any batch, for the CLI and HTTP alike.

`python -m bench.query_shares --records 25000000 --repeat 1 --no-check`, three seeds, 8 cores of an idle host, with the clients on the same cores. Each
query's result was compared with that of the idle cluster. The nightly's answers were not checked in these runs. Its first run, alone, is also its coldest.

| Beside the nightly | Nightly, s | Queries answered | Their p99, s |
| --- | --- | --- | --- |
| Nothing | 6.4, 6.7, 7.2 | | |
| 64 clients of small queries | 7.5, 7.4, 7.8 | 218-237 | 7.2-7.8 |
| 64 clients of full scans | 8.3, 8.9, 8.5 | 76-77 | 15-16 |
| 64 clients of commands | 7.3, 6.6, 7.3 | 152-160 | 6.7-7.4 |
| 20 simultaneous dashboards | 6.2, 5.8, 6.4 | 40 | 0.20-0.21 |
| 20 staggered ones, a worker killed | 7.4, 5.9, 6.1 | 24-31, none failed | 0.35-0.42 |
| The same, the leader killed | 7.6, 5.9, 6.5 | 24-31, none failed | 0.43-0.65 |

**The p99 of 7 s.** Concurrent queries each report the time in which they waited for each other, so I suspected that the first burst was overcharged.
A query is now charged at most its part of the wall time, divided among the running queries of its class. The table predates that bound.
One later run had 5M flows, workers of 110 MiB, checked answers, and a host with a load average over 100. The nightly took 1.46 times as long beside the small
queries, whose p99 was still 7.7 s, so the guess is unconfirmed. The dashboards' p99 was 0.29 s, 1.7 s with a worker killed, and 0.76 s with the leader killed. None failed.

**With checked answers.** `--records 20000000 --seed 40417` ran each case three times on 8 cores, beside `bench.repeat` on other cores of an otherwise idle host. By the medians,
the nightly took 1.15, 1.21 and 1.27 times as long beside the three kinds of 64 clients. The dashboards' p99 was 0.21 s, 0.58 s with a worker killed, and 0.71 s with the
leader killed. None failed.

**Left open.** A large query that has started is never paused. It alternates with the batch, and later queries of its class repay the excess.
