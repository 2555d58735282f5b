# Detecting a rolled-back catalog

## Problem

The independent check left two ways to lose an acknowledged batch without `--force`:

1. etcd and the coordinator return with old state while the workers that know of a later batch are down. The leader
   served the old catalog, and `cluster recover` later discarded what had been acknowledged on top of it.
2. etcd is wiped, one of two workers is rolled back and the other is down. `cluster recover` installed the older copy.

The cause of the first was that the leader chose its recorders from whichever workers were up, so the ones that it asked
need not be the ones that had acknowledged anything.

## Options

No rule can avoid waiting: a rollback hidden by dead workers looks exactly like a healthy cluster with the same workers
dead. The question is how seldom it waits. The probabilities are for 10 of 1,000 machines down, by arithmetic.

| Option | Waits | Outcome |
| --- | --- | --- |
| Every new leader hears from all machines but one | At every failover | Rejected |
| Only after etcd has restarted | At every cold start | Rejected: each site-wide restart would need an operator |
| Name the recorders in the catalog; every new leader hears from all but one | At 0.09% of failovers, but at every one with 2 of 4 workers down | Rejected: a quorum and a replica must be enough |
| Acknowledge on three of five recorders | At 0.001% | Rejected: two machines must be enough to ingest |
| **Named recorders, asked only after etcd has restarted** | At 0.09% of cold starts | Chosen |

Changing the recorders is the usual joint configuration: nothing is acknowledged under the new set until two of the old
one know of it. That alone would stop ingest whenever the first five machines share a failed rack, so a majority of all
workers can witness the change instead, and a cold start therefore also hears from half of the workers.

A restart of etcd is recognized by a random ID per etcd process, which the leader stores through its fenced writes. A
marker written by the supervisor at a cold start was rejected on paper: the coordinator can read the catalog before the
marker is in it.

`cluster recover` now needs every recorder, since whatever destroyed etcd may have rolled one of them back, and it counts
the dataset changes that it would discard.

## Cost

One more call to each supervisor twice a second, and two catalog changes per replaced recorder. A normal failover waits
for nothing new.

One test's set-up changed. `test_rollback_is_detected_while_the_workers_with_later_batches_are_down` cold-started with two
of four workers and ingested, which is now refused by design. It runs `cluster recover --force` first; its assertions
are the same.
