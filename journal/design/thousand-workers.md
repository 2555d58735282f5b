# 1,000 workers on one host

## Problem

1,000 workers of 32 MiB must run the nightly batch on 16 cores, within the cap and 3 rounds, and with 10 of them failing.
So 60 workers share each core, and a heartbeat can be seconds late although nothing has failed.

All figures are from one 32-vCPU virtual machine that other work shared. Unless stated otherwise, the cluster ran on 16
pinned vCPUs, with its data and output on tmpfs: 100M flows and 20M links, 3.1 GB stored (94 caps; the flows are 7 GB raw,
or 209 caps), 3 replicas, one coordinator, no TLS.

```sh
python -m bench.scale --data data             # 1,000 workers: no fault, 10 killed, 10 paused
python -m bench.scale --data data --workers 16 --faults --cluster-options='--tls --coordinator-memory 32MiB'
python -m bench.many_records                  # 4.3e9 records
```

`bench.scale` takes the options of `bench.compare`. Most runs below used an earlier form of that script.
`tests/test_scale.py` has the reduced forms.

## Latest figures

Commit 7ff1e35, built from a fresh `git clone` with its own environment, on 16 cores of a Zen 5. Other tests ran on the other 16.
The later sections have the history. About 545 of the 1,000 workers scan this dataset; see "Fewer scan tasks".

| Run | Seconds | Ratio to the preceding run without a fault | Answers |
| --- | --- | --- | --- |
| No fault | 31.0, 32.3, 34.1, 31.8, 33.4 | | The first: all 400 and every exported row match the oracle |
| 10 killed at 17, 3 and 23 s | 32.8, 33.2, 32.7 | 1.06, 1.03, 0.96 | The first matches the oracle; the others have its results and checksums |
| 10 paused at 5, 14, 13 and 11 s | 39.3, 38.3, 34.2, 36.3 | 1.22, 1.12, 1.08, 1.09 | Results and checksums as without a fault |

The cluster started in 0.8-1.1 s. No job used more than 3 rounds, workers peaked at 24.0 MiB, and only the failed ones were declared down.
The leader used 0.41-0.45 cores and at most 83 MiB. The statistics sent 3.3 GB, or 1.1 times the stored input. A pause costs
2-7 s, so on a quieter machine, where the batch has taken 25.5 s, the worst case would come close to the limit of 1.3.

The full sort, in CPU seconds of the workers, the leader and the exporting client. Two series, the first at 94afec7, which has the same `src/`:

| Workers | First run | Later runs | 1,000 workers cost: first run, later runs |
| --- | --- | --- | --- |
| 1,000 x 32 MiB | 71.7; 74.5 | 56.0-59.1; 59.8-60.3 | |
| 16 x 32 MiB | 28.9; 36.1 | 26.8-27.5; 33.1-36.3 | 2.1-2.5 times, 1.7-2.1 times |
| 16 x 110 MiB | 23.7; 30.6 | 20.9-21.0; 25.5-27.0 | 2.4-**3.03** times, 2.3-2.7 times |

The workers alone cost 1.9-2.8 times those of 32 MiB, and 2.6-3.4 times those of 110 MiB.

| Check | Commit | Result |
| --- | --- | --- |
| `bench.capped_sample` | 3df7e89 | Samples of 173 and 177 MiB under caps of 128 and 32 MiB, in 2 and 3 rounds; every answer right |
| `bench.many_records` | 3df7e89 | Every answer on 4,299,161,600 records right |
| `bench.storage failover`, 2M segments | 7ff1e35 | The next ingest after 10.1, 11.7 and 10.1 s, and reconciled after 11.8-12.2 s. On overloaded cores, an earlier run's worst was 14.0 and 15.0 s. |
| `plan`, 1,000 x 64 GB: 3e13 records, 60 TB, and both | 7ff1e35 | All 400 jobs within 3 rounds. The largest sample of a job is 0.49 GB; those of all jobs sum to 26 GB. |
| `tests/test_security.py` and `test_deployment.py` | 7ff1e35 | 27 passed |
| The nightly batch on 2M flows, from the clone's build, and over TLS from its package with the clone moved away | 94afec7 | Both match the oracle |

## What did not scale

**False failures.** With fixed timeouts, the first sort logged 46 transitions to `down`, the statistics 407, and an idle
cluster among 1,000 busy loops 2,627. Each discards a worker's output, so most scans were repeated. Three causes:

1. Linux's autogroups divide the CPUs among sessions, and every process had its own, so a busy cluster left the leader
   1/1000 of them. Local workers now share one session. One session per CPU also gave no false failure, but left the
   exporting client 1/17 of the CPUs on 16 workers.
2. A worker gave up on a poll after 1.5 s, and the leader took the closed connection for a crash. That timeout now grows
   with the cluster, like the leader's.
3. The leader's timeouts ignored load. They now grow by 8 times the mean delay of live workers' heartbeats, or of the
   leader's own checks. Using the silence of workers that have not answered was rejected: a real mass failure would
   postpone its own detection. With the delay limited to 2 s, the busy loops still caused 8 transitions; the limit is now
   8 s in a large cluster, and they cause none.

**The cap under TLS.** 16 workers peaked at 39.4 MiB and 3 at 35.7. At a sampled peak of 35.3 MiB, 14.8 were library and
program pages, 6.3 of them OpenSSL's, and 5.5 were heap. Much of the former runs only at start-up, so a worker now unmaps
those pages when they exceed a threshold, and trims the heap before a task: 25.7 MiB. Tasks also get 3 MiB less under TLS:
21.7 MiB. `VmHWM` is approximate on this kernel; sampling `smaps` found up to 2.4 MiB more.

**Free disk.** Every components job was refused, because its last task needed 115 MiB and the planner had divided the file
system's 100 GiB by 1,000. On one host, one task may now use all of it.

## The nightly batch

| run | s | ratio | worker CPU s | leader cores | leader MiB | worker MiB | `down` | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| statistics only, before the fixes | 28.7 | | 377 | 0.40 | 112 | 27.4 | 407 | not checked |
| components refused | 35.0 | | | | | | 0 | not checked |
| no fault | 47.5 | 1 | 664 | 0.41 | 109 | 22.9 | 0 | all 400, and every exported row, match the oracle |
| 10 killed at 18 s | 52.2 | 1.10 | 727 | 0.43 | 109 | 23.2 | 10 | results and checksums as without a fault |
| 10 paused at 18 s | 54.3 | 1.14 | 711 | 0.38 | 108 | 22.7 | 10 | the same |
| 10 killed at 36 s, a later build | 49.8 | 1.05 | 680 | 0.42 | 124 | 22.8 | 10 | the same |
| TLS; the statistics and one sort | 78.2 | | 1,144 | 0.36 | 212 | 20.9 | 0 | the same |
| statistics only, 10 paused at 6 s | 22.8 | | 320 | 0.43 | 106 | 21.9 | 10 | the same |

The cluster starts in 0.9-2.4 s. No job used more than 3 rounds. The statistics sent 4.5-4.6 GB, or 1.5 times the stored
input. An idle leader takes 0.18 cores for the heartbeats. The TLS run took about 3 times the CPU of those jobs in
plaintext (320 + 68 s); most fetches open a connection, at 1.3 ms per handshake (`rpc-transport.md`).

Each row is one run, and the ratios refer to the single run without a fault. A trial of the driver on 30 workers, 2M flows
and overloaded cores, with 2 failed workers, had one pause at 1.72 times its 6 s reference.

## The full sort

| workers | wall s | worker CPU s, first run | later runs |
| --- | --- | --- | --- |
| 16 x 32 MiB, 2 replicas | 3.1-3.4 | 33.2 | 31.4, 30.8, 31.1 |
| 1,000 x 32 MiB, before the fixes | 7.7, 5.4 | 97.1 | 68.3 |
| 1,000 x 32 MiB | 7.3, 5.2-5.4 | 94.6 | 69.6, 64.5, 68.6 |

That is 2.2 times the CPU, and 2.85 times on new workers. Against 16 workers of 110 MB (19 s, in `sort-design.md`) it is
3.6 times. The sort has 124 parts, so it makes 124,000 fetches; over half of the workers' time is in the kernel.

Measured again at commit a829dbb, with 2 replicas:

| workers | wall s | worker CPU s | exporting client's CPU s |
| --- | --- | --- | --- |
| 16 x 110 MiB | 2.0-2.3 | 22.6, 20.6, 22.4 | 7.4-7.6 |
| 1,000 x 32 MiB, first run | 8.0 | 98.0 | 6.9 |
| 1,000 x 32 MiB, later runs | 5.1-5.6 | 70.1, 63.6, 68.4 | 6.8-8.4 |

The whole job, export included, costs 2.5 times the CPU, and 3.5 times in the first run. The workers alone take 3.1 times.
The profile is flat: 47% is the workers' kernel time, with `close` at 8%, `pwrite` at 7%, `send` at 5%, and `sendfile` and
`pread` at 4% each, and no user function is above 3%. The load bound forces the 124 parts, so only a second exchange step
would make fewer connections. Nothing was changed for it.

## Fewer scan tasks

At commit 3dea3a8 the sort still cost 2.1-3.3 times the CPU of 16 workers of 32 MiB, and 2.7-3.4 times that of 16 of 110 MiB. About a
third of the workers' time was in 124,000 connections and a fifth in tmpfs. In a first run, another quarter was in zeroing huge
pages, which this virtual machine's host must first supply. Both the connections and the pages grow with the number of scan tasks.

| Option | Result |
| --- | --- |
| No huge pages | On 8 cores, the first run fell from 105 to 90 CPU s and the second rose from 71 to 78. Not adopted. |
| Unix sockets on one host | Not built. The profile suggests about a tenth. It would help no real cluster, and would bypass the packet filters of the partition tests. |
| Fewer parts | Not built. Their margin to the load bound covers sampling error and data that compresses worse when sorted. |
| Scan on fewer workers | Chosen, in commit 7494d75. |

A segment has several replicas, so about half of the workers hold all segments. From 128 workers, a scan now leaves out workers until each
task has 256 records per worker of the cluster, or none can be left out. **So in the runs below, about 550 of the 1,000 workers scan
the flows.** All store segments and send heartbeats, and any can run a round's tasks. The rule ends at 256M records on 1,000 workers, so it
does not apply to the flows of the runs on real machines. A repeated scan still uses all replicas.

| Commit, with 3 replicas | Sort: CPU s in all, first run | Later runs | Nightly batch, s | Workers' CPU s | Statistics sent, GB |
| --- | --- | --- | --- | --- | --- |
| Before (sort: 3dea3a8; batch: 3886880) | 87.4 | 71.8, 72.8 | 47.9 | 661 | 4.50 |
| After | 63.1 | 50.1, 57.2 | 25.5, 32.5, 34.2 | 380-467 | 3.26-3.29 |

The two sort rows differ only in this change. The batch rows also differ in that hour's other commits, and the machine's other 16 cores were busy.

**The leader** then used 0.46-0.47 cores, close to its limit. Half of that was network threads, and a quarter was placement
passes, which walk all sessions with a cold cache. Passes are now at least 25 µs per worker apart, up to 25 ms (37ad4f3).
Two runs at 36c5345 used 0.38 and 0.39 cores.

## Smaller clusters and a capped coordinator

The nightly batch on 20M flows and loaded cores, with workers and coordinator capped at 32 MiB. Every job succeeded within 3
rounds; the answers were not checked.

| workers | TLS | worker `VmHWM`, MiB | sampled peak | coordinator |
| --- | --- | --- | --- | --- |
| 16 | no | 22.1 | 22.0 | 26 |
| 3 | no | 21.3 | 21.7 | 25 |
| 16 | yes | 21.7 | 23.5 | 28 |
| 3 | yes | 21.4 | 23.4 | 26 |

On 1,000 workers with the coordinator capped at 64 MiB, the full sort and the 90 percentile jobs gave the same results as
above in 3 rounds, and the coordinator peaked at 48 MiB. The dataset's stored sample is 111 MB raw, but that sort reads only
4 MB of it. So the test suite sorts 1,600-byte records, whose splitter sample itself exceeds the 32 MiB of every worker and
of the coordinator. etcd and the client had no cap in any run.

`python -m bench.capped_sample` is the full form: 1,000 workers of 32 MiB, and 128 MiB for the coordinator, etcd, its
supervisor and the submitting client, all under `RLIMIT_DATA`. On 1.5M records of 1,601 bytes, the sort sampled 174 MiB and took
2 rounds, and 14 percentile jobs sampled 180 MiB together and took 3. Every answer matched the oracle. The peaks were 23.2 MiB
on a worker, 39.0 on the coordinator and 28.7 on etcd. One percentile job limits its own sample to half a worker's cap. The
later `export`, which only served the check, had no cap.

An uncapped coordinator with 30 workers grew from 34 to 54 MiB over seven nightly batches. The cause was not examined.

## More than 2^32 records

`bench.many_records` streamed 4,299,161,600 records of two `u32` columns into one batch, on 16 workers of 128 MiB and
heavily loaded cores. Ingest took 110 s, the sort with ranks and export 32 s, and the other jobs 0.4-6.5 s each. Every kind
was right at the first attempt, including a key with more than 2^32 copies and an F2 above 2^64. Every exported row was
compared. The data has long runs, so this tests counters and not throughput; the percentiles took the `narrow` plan.
