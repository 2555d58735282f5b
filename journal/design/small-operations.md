# Ingest and small jobs after the redesign

## Problem

Benchmarks had shown Parquet ingest taking 5% more client CPU time than the previous release, and once 29% more in all
processes. Statistics jobs on 10,000 records took 7 to 8 ms longer.

All figures below are for 16 workers of 110 MiB, on 32 cores with a load of 80 to 165 from other work. The builds ran
alternately. Medians of one build varied by about 2 ms per job, and by 5% per ingest.

## Ingest: not reproduced

The client read 20M flows on four cores; 100M were not tried. Cells are medians, for the release / the redesign.

| Storage, reader threads, runs | Client CPU s | Client page faults | Client peak MiB | Servers' CPU s |
| --- | --- | --- | --- | --- |
| ext4, 4, 3 | 4.92 / 4.90 | 45,000 / 17,000 | 82 / 86 | 3.11 / 3.47 |
| ext4, 16, 4 | 5.85 / 5.89 | 72,000 / 49,000 | 145 / 187 | 3.63 / 3.71 |
| tmpfs, 16, 9 | 5.13 / 4.76 | 67,000 / 44,000 | 136 / 173 | 2.83 / 3.18 |
| tmpfs, 16, 4, servers measured for 2 s more | 4.85 / 4.92 | 67,000 / 46,000 | 137 / 177 | 3.63 / 3.67 |

The servers write third copies in the background, so only the last row compares about equal work.

In one profile of each client, zstd took a third of the samples, the kernel a quarter, Tercet's code a fifth, and Parquet
and Arrow an eighth. Decoding the input is thus a floor of about 45% of the client's time. `memmove` rose from 4.2 to 5.3%,
so removing the frame buffer's copy would save about 1%, and was not built.

| Allocator setting, not kept | Client CPU s | Page faults | Peak MiB |
| --- | --- | --- | --- |
| Trim threshold of 64 MiB, mmap threshold of 32 MiB (9 runs) | 4.76 to 4.79 | 44,000 to 33,000 | 173 to 180 |
| Trim threshold of 256 MiB, which lets each arena retain that much (4 runs) | 5.89 to 5.13, with overlapping ranges | 49,000 to 35,000 | 187 to 188 |
| The same with a top pad of 16 MiB (3 runs, 4 threads) | 4.90 to 4.88 | unchanged | 86 to 97 |
| The same with huge pages (4 runs) | 5.89 to 5.48, with overlapping ranges | 49,000 to 10,000 | 187 to 254 |

## Small jobs

An `f2` job took 2 to 7 ms longer than in the release. The CPU profiles are flat: the servers take about a fifth more
samples, with no dominant new function. The client takes 0.5 to 1 ms more, in the dynamic loader and in building its options.

A preloaded library timestamped socket writes and thread starts. Cells are ms since the client's request, as the tenth
percentile / the median of 200 jobs on tmpfs.

| Event | Release | Redesign | With `start_plans` |
| --- | --- | --- | --- |
| The batch is durable | 3.3 / 5.4 | 3.7 / 6.6 | 3.9 / 6.8 |
| The ledger write starts | 4.3 / 6.9 | 5.4 / 9.8 | 4.6 / 8.1 |
| The scan is assigned | 7.7 / 13.0 | 9.4 / 15.5 | 8.1 / 14.5 |
| The reducer is assigned | 11.5 / 18.1 | 14.0 / 20.6 | 12.2 / 20.3 |
| The reducer reports | 13.3 / 20.8 | 15.8 / 24.6 | 14.4 / 23.4 |
| The response is sent | 19.1 / 28.6 | 22.4 / 32.7 | 22.2 / 32.9 |

The floor is three etcd commits in sequence, each followed by a linearizable read. They take over half of the time.

On busy cores a new thread waits 1 to 2 ms for the CPU, and a woken one about 0.2 ms. The redesign had the supervisor's new
thread start the plans' threads, which put two such waits in series. The submitting thread now starts both. That took the
step from 3.2 to 1.3 ms, against 1.5 ms in the release. The gain is within the noise of the whole job, which was still 3 to
4 ms slower than in the release. The rest is spread over all steps; the scan, for one, now sends 163 KB instead of 79.

| Prototype, not kept | Outcome |
| --- | --- |
| No pause between the scheduler's passes after an idle period | Between 3.4 ms faster and 5.1 ms slower in seven comparisons. I had blamed a pause of 12 ms seen under `strace`, but the release pauses in the same way. |
| An idle thread on each worker for its next task | Between 1.9 ms faster and 2.1 ms slower in four comparisons. |
| Start an interactive plan's first scan during the ledger write | 4.7, 4.6, 2.6 and -0.1 ms faster, which would close most of the gap. It breaks the rule that the ledger commits a round before any of its tasks is assigned. |
