# The timeline of a sort's output

## Problem

A sort of 100M flows left the cores idle for a fifth of `run --output` and for over half of `run` then `export`, and a sort of 10M
flows took 0.38 s.

All figures are for 16 workers of 110 MiB and one coordinator on 16 cores of a Zen 5 virtual machine, with AVX2 kernels and ext4.
Other work used the other cores and the same disk, and equal runs differed by up to 30%. Timelines come from logging the client's
system calls, and from sampling the disk's and the cores' counters every 100 ms.

## Roofline

The disk wrote about 2.3 GB/s however it was driven. Cells are four alternating probes of 0.8 GB in files of 8 MiB.

| Method | GB/s | System CPU s |
| --- | --- | --- |
| Page cache, fsync of the file and its directory, 64 threads | 1.6-2.7 | 0.34-0.43 |
| The same with writeback every 2 MiB | 1.7-2.9 | 0.35-0.40 |
| `O_DIRECT` in 2 MiB writes, fsync, 32 threads | 2.1-2.9 | 0.07-0.09 |
| The same with 8 threads | 1.8-2.8 | 0.07-0.15 |
| With `fallocate`; without fsync | 2.0-3.0; 2.3-2.7 | 0.05-0.11; under 0.1 |

No output exists before the scan ends, so the bound is the scan plus the bytes over that rate.

| Workload | Scan | Bytes | Bound | Best run |
| --- | --- | --- | --- | --- |
| 100M, `run --output` | 0.55 s | 2.03 GB | 1.43 s | 1.47 s |
| 100M, `run` then `export` | 0.55 s | 2 x 1.74 + 2.03 GB | 2.95 s | 2.93 s, on a faster disk |
| 10M, `run --output` | 0.10 s | 0.21 GB | 0.19 s | 0.24 s |

## 10M flows

Milliseconds from the command's start, in one run each. The later run also has faster sort kernels.

| Event | Before | After |
| --- | --- | --- |
| The batch is submitted | 13 | 9 |
| The sample round starts; the routing scan starts | 18; 29 | 17; 31 |
| The exporter's libraries are loaded, off the critical path | 32 | under 45 |
| The first part reaches the exporter | 142 | about 125 |
| The last part is sorted | 217 | 183 |
| The last part is fsynced | 308 | about 257 |
| The manifest is published and the job ends | 324 | 273 |
| The process has exited | 355 | 294 |

From about 170 ms on, most of the exporter's threads wait for the disk. Of the rest, the scan takes 90 ms, the start and the sample
30 ms, and the publication and exit 35 ms.

## Changes

| Change | Its own effect |
| --- | --- |
| Smaller address pages ([parquet-export](parquet-export.md)) | 0.27 GB less, which is 0.12 s of the disk |
| Both copies of a stored part start writeback every 2 MiB | `run` took 2.58 and 2.64 s, against 2.82 and 3.06 s. Before, all tasks computed and then all waited for fsync, and the disk fell below 1 GB/s in each cycle. |
| Exporter threads and the copy to the peer preempt tasks on waking | `run --output` took 1.88, 1.92 and 2.06 s, against 1.96, 2.04 and 2.35 s. Before, each of their waits could end with a task's time slice of 30 ms in the run queue. No gain was measurable for the copy. |
| A throttled third copy waits before it copies, not after | By the throttle's rate, one copy per worker less during an export of a second: 0.15 GB. Not timed alone. |
| The writer of a stored part does not read it again; the peer verifies the same bytes | 1.74 GB less to read and hash. Not timed alone. |
| The supervisor's pause is at most 0.25 ms per job | From the publish request to the job's end, 0.2 ms in one trace, where it had been 0.5 and 8 ms |
| The exporter frees its buffers during the publication | From the job's end to the exit, 27-30 ms became 13-26 ms |

Three alternating runs of commits 3886880 and 0f9ffb6, which also has faster sort kernels. Their checksums were equal.

| Workload | Before, s | After, s |
| --- | --- | --- |
| 100M, `run --output` | 2.12, 2.22, 2.52 | 1.53, 1.69, 1.70 |
| 100M, `run` then `export` | 3.63, 3.85, 3.93 | 2.93, 3.36, 3.64 |
| 10M, `run --output`, medians of three | 0.34, 0.37, 0.40 | 0.44, 0.28, 0.49 |

In the two slow rounds of 10M, the client used two to five times its usual system time. An earlier profile with that symptom showed
it clearing new huge pages, which is slow once the host has reclaimed them.

## What did not help

| Attempt | Result |
| --- | --- |
| Only one of a thread's two part tasks computes at a time, so that the first parts finish sooner | With the changes above, `run` took 2.60 and 2.69 s against 2.58 and 2.64 s, and 10M flows 0.29-0.51 s against 0.33-0.51 s. It was a lock around the sort, and was not committed. |
| 20 exporter threads instead of 32, to touch fewer pages | 100M flows took 1.38-1.53 s against 1.47-1.59 s, and 10M flows 0.28-0.36 s against 0.24-0.37 s in six runs. Not kept. |
| Other ways to write, in the probes above | All within the noise of each other |

I suspected that autogroups starve the client, since the disk was slower while all cores were busy. But the workers already share
one session, and the trace shows over two thirds of the exporter's threads inside `pwrite` or `fsync` throughout.

## What remains

- Equal shares of the scan took 0.59-0.97 s of CPU time on different cores, so the cores idle for about 0.15 s before the barrier.
  Moving segments between running scans would recover most of that.
- `run` then `export` writes 5.5 GB, so 2.8 s needs a disk of 2.5 GB/s or smaller stored parts.
