# A slow or lossy rack cost more than a dead one

**Problem.** Nine workers in three racks ran a batch in 0.4 s with one rack down, in 4.5 s at 10% loss on its uplink, and in 15.7 s at
25%. Jobs aborted at higher losses. `SpeedMonitor` could blame only one worker, and the partition probes passed over such links.

## Detection

| Evidence | Outcome |
| --- | --- |
| Readers' waits, added up per rack | Rejected on paper. With three racks, 44% of all fetches cross any one uplink, and a starved process looks like a slow link. It also needs a running job, so it cannot protect ingests. |
| The time for which a probe's packets stay unacknowledged (`TCP_INFO`) | Chosen. The kernels acknowledge whether or not the processes run. |

Each of these runs had 156 jobs on 8M flows, with the fault 5 s after the start. All results were equal. The host's load fell from 126
to about 80 meanwhile, so the times show only that no fault costs twice a dead rack.

| Uplink | Down | 5 Mbit/s | 10% loss | 40% loss | 25% loss |
| --- | --- | --- | --- | --- | --- |
| Batch, s | 144 | 115 | 102 | 114 | 83 |
| Slowest small ingest, s | 2.1 | 0.9 | 1.3 | 1.2 | 1.2 |

**Wrong guess.** The first version blamed the worst of the links that passed all its tests. In the run with 10% loss the faulty uplink failed
one, probably the exemption for busy links, so a healthy rack was isolated for 10 s: half of its probes cross the faulty uplink. Now only
the link with the most delayed probes can be blamed, and lost handshakes cancel the exemption.

## Moderately slow links (open)

Two sorts of 2M flows ran on 32 workers whose links were throttled to 700 kB/s. Three slow links had 35, 40 and 50% of that.

| Version | Equal links, s | Three slow links, s |
| --- | --- | --- |
| Before the probes | 8.1, 9.7, 8.6 | 14.6, 14.3 |
| With the probes and `FetchWindow` | 9.6, 8.7, 8.9, 8.4 | 15.2, 12.8, 14.6 |
| Also no new work for the producers that readers await most | 10.5, 11.2, 10.4, 10.8 | 12.5, 15.0, 14.9, 13.1, 13.0 |

The last row had a newer base, on which equal links take about 10 s without it too.

It is the commit "Try withholding work from producers that hold up readers", and was removed. Readers also queue for the
producer with the largest output. So with equal links it avoided four healthy workers, which was its limit, and it never reached the
slow ones. A producer at 35% needs three times as long for its output in any order of fetches, so only a smaller scan can help.
That needs each link's capacity, and `served_bytes` does not give it: it counts bytes when they enter the socket buffers.

The same queues made `SpeedMonitor` name a healthy worker in 5 of 7 runs with equal links. A producer that has served more than the median
must now be twice as slow, and none was named in the next 8 runs. Some of them still repeated bytes; the logged cases were backups of reading tasks.

## TLS connections

A worker of 64 GB kept 2,340 idle client connections, and its server 2,220. Raising only the first would have changed nothing. Both now exceed
5,000, for 0.8% of the cap. Workers of up to 24 GiB are unchanged. These counts are computed, not measured.
