# Where the nightly batch's time goes on 500 machines

Commit 51a2a02a, `bench/manifests/nightly.json` with a distributed export to local disks.

**This is not the full size.** 1,000 machines were not available, and 500 were the most. Each had 10M flows instead of 3e10: 4.97e9 flows and 4.97e8 link
events in all, mostly in the page cache. So fixed costs per pair of machines weigh far more than in the real night, and disks far less.

497 workers in 25 racks each had 1 virtual AMD EPYC core, 4 GiB and a cap of 2 GiB. Three control hosts had 4 cores, and the client shared the leader's. Traffic
used mutual TLS, through tunnels that run on the machines' own cores. Speeds differ between machines by up to a factor of 2.

## Time and limit

| Run | Seconds | Times the limit of 21 s | Checked against the oracle |
| --- | --- | --- | --- |
| First after the ingest | 112.0 | 5.3 | |
| Second | 86.3 | 4.1 | |
| Third, which the next table shows | 88.4 | 4.2 | Yes |
| Three workers killed and two paused, each for 15 s | 92.3 | 4.4 | Yes |
| 16 workers with the same data each, two runs | 25.7, 23.4 | 1.2, 1.1 | The second |

All 400 jobs succeeded within three rounds in every run, and the four large runs gave identical results and sort checksums. The oracle checked the 30 `ranks` jobs and every
exported row of the 12 sorts, whose answers add up over the machines' inputs. **It did not check the other 358 jobs.**

The limit is the largest of these needs of one machine:

| Resource | Work | Measured rate | Seconds |
| --- | --- | --- | --- |
| CPU | 17.5 CPU seconds, the least that this work took on 16 workers, tunnels included | 84% of a core; the hypervisor takes the rest | **21** |
| Network | 1,079 MB | 113 MB/s, in a plain TCP all-to-all of 16 machines | 10 |
| Disk | 1,058 MB of exports | 331 MB/s with fsync | 3 |

The CPU figure takes the engine's cost per record as given, so the hardware's own limit is lower. Among all 497 machines, the plain all-to-all reached only 23 and 29 MB/s,
with a new connection for each 400 kB. At that rate the network needs 37 s, and the batch takes 2.4 times that.

## Phases

Times are seconds since the command started, at which a machine ended its last successful task of the phase. Shares are means over all workers, from the median start until 90%
had finished. *Tercet* is the CPU time of the worker and the exporter, and *sending* all other CPU time, which is mostly the tunnels'. Waiting for disks was below 1% in every phase.

| Phase | Machines | Start | 50% | 90% | Last | Tercet | Sending | Stolen | Idle | Why the last five were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Samples and link scan | 493 | 0.3 | 0.5 | 0.6 | 1.2 | 12% | 13% | 10% | 65% | Three lost 49-60% of their core to the hypervisor. |
| Splitters, buckets, net links | 311 | 1.2 | 2.2 | 2.6 | 5.0 | 12% | 22% | 14% | 52% | Three lost 35-51%. Two started a second task late. |
| Shared scan | 496 | 4.1 | 8.6 | 8.8 | 9.4 | 70% | 10% | 8% | 11% | No tail |
| Parts of sort group 1, first reductions | 497 | 9.5 | 17.9 | 19.8 | 34.0 | 37% | 30% | 18% | 15% | Four lost 40-59%, against a median of 20%. Three got a task after second 20. |
| Parts of group 2, second statistics scan | 495 | 20.5 | 34.6 | 35.4 | 44.6 | 45% | 26% | 15% | 14% | More work: each got another scan at second 44. |
| Second reduction of statistics | 432 | 36.3 | 38.3 | 39.3 | 44.7 | 11% | 22% | 11% | 56% | Two lost 45-60%. The others' cause is unknown. |
| Parts of group 3 | 495 | 46.2 | 61.4 | 62.4 | 75.2 | 27% | 26% | 15% | 32% | Their last task started at second 58-69. Two lost 42-55%. |
| Parts of group 4 | 476 | 62.2 | 79.1 | 80.3 | 81.2 | 20% | 27% | 12% | 41% | No tail |
| Publication and final check | | 83.0 | | | 88.4 | 3% | 10% | 6% | 81% | All wait for the client. |
| The whole batch | 497 | 0 | | | 88.4 | 28% | 22% | 13% | 37% | |

The scans that route groups 2 to 4 overlap these phases. A part's task took 5.3 s at the median, and 12.4 s at the 99th percentile. The workers' own samples divide their time into
52% `cpu`, 19% waiting for `network`, 18% waiting for `export`, and 11% other `waiting`.

## What stands in the way

- **The same work costs 2.5 times the CPU time on 497 machines as on 16:** 44.5 s against 17.5 s. The worker's share doubles, and the tunnels' rises 3.7 times. A part gathers from 497
  producers instead of 16, so the cost per fetch is the likely cause. It was not profiled, and should shrink with more data per machine.
- **One tail stops the cluster.** From second 39.5 to 44 the machines were 77% idle. The scans of groups 3 and 4 started only as the last statistics task ended.
- **Scans are repeated without a fault.** Those of groups 3 and 4 had 1,000 and 1,163 tasks on 494 machines, the last at second 80. The report names 48 slow links, and `retry_bytes` is 1.1% of the traffic.
- **The end is serial.** The command took 5.4 s longer than its last job, against 0.4 s with 16 workers.

Five faults among 497 machines cost 4-6 s, which is less than the difference between the first two runs. No speed work followed.

## Method

The deployment and the export check are those of `bench.cold`, and each machine's shard came from `tercet generate` with its own new seed. Workers ran with `TERCET_LOG_LEVEL=debug`,
whose `attempt_ended` lines give each task's stage, end and duration. Every machine sampled `/proc/stat` and its processes' CPU times once a second. The all-to-all sent
200 MB per machine from 16 threads, and the disk test wrote 500 MiB.
