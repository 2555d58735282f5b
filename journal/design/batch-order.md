# The order of a batch's plans on one host

**Problem.** The nightly batch on 100M flows, 16 cores and 16 workers of 110 MiB used 205-212 core-seconds, which is 13 s of
wall time, but took 15.9-18.2 s. The rounds' start and end times showed why. Every plan's first scan was queued at once, and
the statistics' scans, which hold all of a worker's memory for seconds, started whenever the sorts waited at a barrier. No part
existed for the first 7 s, and the export of 11.8 GB then ran alone at the end.

All runs shared the machine and its disk with other work, and their answers were not checked.

| Change | Batch, s | Notes |
| --- | --- | --- |
| None | 18.2, 15.9 | |
| Sorts first; waiting parts limited by bytes instead of 8 per thread | 16.1, 21.2, 18.7 | **No gain alone.** Computation ended at 13.6 s, but the first sort's export only at 9.7 s. |
| Also: the workers together weigh as much as the client in the kernel's scheduler | 16.0, 14.1 | Each export ends within 1.5 s of its round. |

The second row looked like a slow disk, and was not. Linux divides CPU time equally among sessions (autogroups), and each worker
had its own. The client, with a quarter of the sorts' work, got 1/17 of the cores. The third row was measured by lowering the
sessions' weights; `cluster up` now starts all local workers in one session.

A plan does not yield if it has a deadline, if the sorts are stalled or held back by the exporter, or if the cluster spans
machines, where a sort waits for the network and other plans should use that time.

## Latency beside a batch

The same effect hit small ingests: 100 clients in one session shared one core, and needed five just to load their libraries.
With a session per worker their p99 during a batch was 3.2 s, against 0.1 s on an idle cluster.
