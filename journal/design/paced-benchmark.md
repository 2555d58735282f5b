# The paced and disk benchmarks

**Problem.** The night's faults cost waiting. On one host, saturated CPUs hide waiting, and cached files hide the disks.

## The throttle

Each device is a reservation time in a file that all processes map. So a worker shares its disk with its exporter, a rack shares its uplink,
and the benchmark can change a rate at any time. Only a connection's client is charged, for both ends. It blocks anyway, whereas a server's
event loop would need timers. Traffic control and cgroups were not tried: they need privileges, and do not limit cached reads.

## Scaling the night down

A worker has 150,000 flows, a disk of 435 KB/s and a link of 272 KB/s. All times are from a host that other programs kept busy. Each row is
one run.

| Observation | Cause | Change, and its effect |
| --- | --- | --- |
| The sorts used 718 disk bytes per flow | Parts in memory are files too, and were charged. | Only paths in the cluster's directory count: 521, which equals the report's bytes plus five scans. |
| 400 jobs took as long as 22 scans. With 22 statistics on 200 workers, one round took 223 s. | Sketches follow the worker count, and a few tasks receive them. | Only the sorts run. |
| The sample round took up to a quarter of the run | The same | It is printed, but excluded from the ratio. |
| A reader waits for one sender at a time | Real senders fill its sockets meanwhile. | Senders get 128 KiB of credit. Not measured by itself. |
| Without faults, 200 workers took 492 s for 247 s of disk time, with 562 backups. | A scan's buffers hold its whole output, and their write takes 10 s without progress. | Buffered writes are written back in the background. 50 workers: 275 s, 134 backups. |
| Scans still had a speed of 0 | Progress was counted per window, which takes seconds. | It is counted per read, in the product too: 232 s, 18 backups. |

Faults are never permanent here. One in ten of 300 would leave 20 of 200 workers dead, and often a segment without a replica.

## Results

With 50 workers and the same fault rate per machine, faults cost 1.14 and 1.26 times; the simulation gives 1.18 and 1.12. Its times are 17% and 19% too low
without faults, and 14% and 28% with them. `scans-during-recoveries.md` has a run with 200 workers.

A fault-free run still called a worker slow 26 times. The first 17 were mostly at a speed of 0.21-0.25, probably because a scan that shares its disk
with fetches and exports is compared with those that ran alone. That may explain part of the simulation's error.

## Disk

Evicting all files during a run discards prefetched pages. Evicting only the segments that no worker has open does not: the sort reads 27.7-29.0
bytes per flow for 27.5 stored. Wrong guess: `rchar` would be the reads of a host without a page cache. It was 16% higher than the report, because
exporters read parts from memory files. Less the exports, it agrees within 1% for the batch, and 3% for the sort.
