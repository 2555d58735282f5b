# The cold benchmark: 0.4 against 0.3.1

## Question

Is 0.4 at least 1.4 times as fast as 0.3.1 in `bench.cold`, which resource limits it, and does `bench.night --variants cold` predict
its time within 15%?

One host of 32 cores cannot answer that. The benchmark needs 16 disks of 125 MiB/s each way, 16 page caches of under 1 GB, and a network
between the workers. On one host all workers share one disk queue and one page cache, so one worker's writeback stalls the others, and
the shuffle uses the loopback interface. The two builds' replicas, scratch files and exports also need about 200 GB. The benchmark is
defined on 16 machines of 2 cores, so no smaller cluster gives a comparable figure.

## Result

Both targets are missed. Commit b004591c and 0.3.1 alternated on seed 631530. By the medians, 0.4 is 1.19 times as fast.

| | 0.4 | 0.3.1 |
| --- | --- | --- |
| Seconds | 80.8, 75.5, 80.0 | 95.2, 94.9, 96.0 |
| Device bytes read per flow | 115, 114, 113 | 244, 256, 252 |
| Device bytes written per flow | 157, 156, 156 | 224, 225, 224 |
| The report's bytes per flow: storage, scratch each way, export | 56, 62, 97 | 131-143, 117, 112 |
| CPU seconds per machine: user, system, steal | 53-55, 36-37, 10-15 | 55-58, 43-44, 11-13 |
| `limiting_resource` | `cpu`, with a share of 59-63% | Not reported |

The model estimates 92.9 s with its default seed, and 98.4 and 95.9 s with seeds 2 and 631530. That is 16-23% above the median. The cause
was not investigated, and the model was not changed.

All 400 results of all six runs match the oracle. The exported rows were checked in the first and third run of 0.4 and the third of 0.3.1,
since each check takes about 100 s. The sorts' reported checksums are equal in all six runs.

## Why it is not 1.4 times as fast

That needs 68 s. The writes need 48 s at the disks' rate, down from 68, and the reads 35 s. But the CPU time fell only from 100 to 91 s per
machine, of which 29 s are outside the worker and the exporter, including the network tunnels. The machines are unequal: they used 73 to
116 CPU seconds, and lost 3 to 36 s to steal. With steal, the busiest machine's two cores need 60-70 s.

The timeline of the run of 75.5 s, with steal included in the CPU use. A disk's limit is 131 MB/s each way.

| Seconds | Work | CPU: mean, busiest | MB/s: read, written |
| --- | --- | --- | --- |
| 0-12 | Statistics, and the scan of the first three sorts | 72%, 89% | 65, 92 |
| 12-24 | Their shuffle and export | 75%, 82% | 88, 102 |
| 24-36 | The scans of four more sorts, and statistics | 44%, 63% | 79, 88 |
| 36-50 | Their shuffle and export | 78%, 87% | 97, 94 |
| 50-74 | Five sorts by `src_addr`, in 24 key windows | 66%, 82% | 18, 64 |

The phases barely overlap. The writes reach the disks' limit only while scans write scratch files, at 4-8 and 24-32 s, and the network is
idle then. The key windows start after all other work, and use half of the write rate. Running them beside the second group's scans is the
next experiment. No change was tried.

## What went wrong

- Every host ingested its shard from the same path. In a rehearsal with two hosts, 0.4 refused the second host's link events as a
  rewritten file. Each host now has its own path.
- The `expect` step once took 51 core-hours. These runs used the oracle's queries on a DuckDB file instead, with the IPv4 rows stored
  together (30 bytes per flow, against 52 in arrival order), and with passes only for keys of many values. On 900,000 flows its 400 values equalled
  those of `expect`, apart from the rounding of F2's doubles. With DuckDB's default memory limit, the kernel killed the process on all six
  hosts of 32 GiB. A limit of 18 GB worked. The results and the exports' fingerprints were therefore recorded in each run, and compared afterwards.
