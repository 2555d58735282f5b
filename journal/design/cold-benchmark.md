# The cold benchmark, and what it showed

## Problem

The batch had only been timed with its data in the page cache. `bench.cold` times it on 16 virtual machines of 2 cores, with 40M flows
each, workers of 512 MiB, and disks limited to 125 MiB/s each way. All runs below use seed 81027.

## Getting the set-up right

A process of the benchmark holds the spare memory. The first guess was that `MemAvailable` minus the heaps is the page cache. It is
about 400 MB less, and the release's time depends strongly on it:

| `--free-memory-mib` | page cache | release, s | bytes read per record |
| --- | --- | --- | --- |
| 1536 | not recorded | 277 | 550 |
| 1280 | 1.3 GB | 327 | 683 |
| 896 | 0.68 GB | 395 | 958 |

The benchmark is defined with under 1 GB, so the default is 896, and each run prints its median page cache.

The oracle cannot hold 640M flows. It now reads them from Parquet, groups them in passes by key hash, and divides the jobs among
hosts: 24 minutes on 16 machines of 8 cores. The first attempt exempted single-column keys from the passes, and two hosts ran out of
memory. Each host checks the order and fingerprint of its own parts, and the first checks their boundaries and sum, in under 2 minutes.

## Roofline

A machine must write its share of the shuffles once and the exports once: 226 bytes per record, or 69 s at 125 MiB/s. Reads need 60 s.
The CPUs need about 62 s, of which the network tunnels and other kernel work outside Tercet's processes are a third.

## Runs during the redesign

Every run is listed. Results were checked against the oracle in all of them, and exported rows in the run with the slow disk.

| commit | condition | s | note |
| --- | --- | --- | --- |
| b4d400a | | 89.9 | Shared scans, one scratch write and parts in memory arrived together, so their separate gains in time are unknown. |
| b4d400a | one disk at a tenth | 103.5 | Detected after 5 s. |
| b4d400a | one link at 190 Mbit/s | 139.4 | Never detected; late heartbeats reset the evidence. |
| b4d400a | a machine's programs killed at 66 s without closing connections, back after 10 s | 99.9 | Its unsynced files survived. |
| 6331a40 | | 89.4 | Reducers encode Parquet pages: the exporter's CPU time fell from 9.0 to 3.7 s, and the worker's rose by 4. |
| 6331a40 | one link at 190 Mbit/s | 144.3 | Detected only after 50 s, and a healthy machine was called slow for the whole batch. |
| 6331a40 | workers of 128 MiB | 210.3 | 330 bytes read per record, in 780,000 reads. The statistics alone read 6.7 stored copies. |
| 437102c | | 92.6 | The first batch after the ingest |
| 437102c | also 1,000 disk operations/s | 91.0 | The next rows keep this limit on the healthy machines. |
| 437102c | one link at 190 Mbit/s | 101.8, 98.8 | Timeouts now count as evidence of a slow link. |
| 437102c | one worker paused for 90 of every 100 ms | 95.4 | |

A wrong guess: the first run's disks wrote little between 24 and 36 s, because the first reduce did not fit beside the second scan.
Smaller memory shares closed that gap, and the batch was no faster. Whenever only reducers run, the disks write about 85 MB/s of 131.

## 250 machines against 16

Commit be781aa, 10M cached flows per machine, workers of 2 GiB, answers not checked:

| machines | s | worker CPU s | bytes sent per record, with loopback and tunnels |
| --- | --- | --- | --- |
| 16 | 22.6, 19.2, 21.1 | 18.6-21.8 | 327 |
| 250 | 56.1, 45.2, 45.7 | 27.9-33.6 | 365 |

That is 46% per machine. Without any injected fault, several of the 250 machines were called slow and their scans were repeated, and the
third group of sorts left half of the cores idle. The all-to-all rate was not measured, and the cause was not found.
