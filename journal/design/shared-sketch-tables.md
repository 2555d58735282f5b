# Sketch tables that the scan threads share

## Problem

`bench.disk` (32M flows, 4 workers of 128 MiB) moved 452 bytes per flow with 8 threads per worker and 333 with 2. The target is 300.
By plan, with 2 threads and each family alone: the sorts moved 279, the sketches about 65, the quantiles 15 and the components 7.

The roofline of these plans is about 290: 107 exported, twice 58 for the shuffle files of the sorts that no key window serves, three
scans of 17.9, and 13 for the statistics' partials and the link events. The gap was all in scans that nothing shared, and in missing windows:

- Every scan thread had its own copy of the sketch tables, 35-45 MB. With two threads, a sort's scan no longer fitted beside them.
- Round 1 of the sketches was divided in two by the limit on a round's reports, and each half scanned alone.
- A window's plan set aside 3 MiB for each of 8 threads, although its scan has only 4. That made the windows too small to be chosen.

## Changes

Bytes per flow from the report and `rchar`, one run each on a loaded host. The sorts' checksums were equal in all runs on a dataset.

| Step | 8 threads | 2 threads |
| --- | --- | --- |
| Before | 452 | 333 |
| Shared tables, and at most 11% of the memory for the threads of a window's scan (on 25M flows, where 2 threads had moved 340) | 350 | 314 |
| Rounds share their scan, the quantiles' buffers shrink from 9 to 2 MB per thread, and plans that share scans use 3 threads | 315 | 302 |
| They use 2 threads, and a filtered sort's parts are divided so that it joins the windows | 298 | |

A *shard* is consecutive key groups with their own update log and mutex. A thread hashes and filters its own block, and visits
whichever shards are free. The 260 sketch jobs took 15.2 and 14.9 CPU seconds with shared tables, and 15.5 and 14.0 with a copy for each of 2 threads.
One copy also writes fewer partials: 5.3 bytes per flow instead of 6.2.

## What failed

- **Sharing a scan among stages with different thread counts.** The scan driver supports it, but every attempt of a task reports the task's thread count,
  so the smaller stage exceeded its budget. The planner now gives all plans of a dataset one count instead.
- **Three threads on 128 MiB.** The three stages then need 93 MB of 86. Each reserves a segment reader per thread, although they share it. Deducting that was not built.

## Result

Commits 0a8982d3 and 787787e9 alternated three times on an idle host of 32 cores, with fresh seeds. The later one also has the [sorts' choice of threads](sort-thread-choice.md).

| | Before | After |
| --- | --- | --- |
| `bench.disk`, the batch, checked | 453 (an earlier measurement) | 304.1, 304.7, 302.0 |
| The flow-key sort | 84 (the same) | 37.7, 37.8, 37.7 |
| That cluster with cached data, checked: seconds (CPU seconds) | 11.1, 5.8, 6.0 (77, 75, 77) | 7.7, 7.5, 7.9 (61, 59, 62) |
| The warm benchmark, unchecked, two batches per run: seconds | 22.3, 14.0; 17.6, 13.8; 14.7, 18.1 | 21.1, 16.8; 17.7, 15.1; 18.2, 16.6 |
| Its CPU seconds | 216, 198, 210 | 186, 198, 199 |

**The batch misses its target of 300 by 1%.** On the same seed, `rchar` with cached segments gives 296, so the figures of the previous section are about 2% too low.

**With cached data and 8 idle cores per 128 MiB, the batch is 1.3 times slower**, presumably because its scans have two threads. That was accepted: its former 14.5 GB
would take a disk of 500 MB/s 29 s, and now 19. The warm benchmark's ranges overlap.

The sharing depends on timing, since a scan is held for at most one scan's estimated time. One run at a load average of 240 read 94 bytes from segments, and moved 336.

With 20M flows, one unchecked run each by `rchar`: the nightly batch read 129 bytes per flow and wrote 71 to scratch, for limits of 242 and 135.
The holdout batch read 218 and wrote 115, for limits of 248 and 141. Its quantiles take 24 MB, so its first scan has no sort.

### Memory caps

`bench.memory_sweep --replicas 2 --no-check`, on the idle host. No median is over 1.11 times that of a smaller cap, and `plan` was right about every sort's spilling.

| Cap, MiB | 32 | 48 | 64 | 96 | 128 | 256 | 512 | 1,024 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median seconds of three | 10.8 | 7.2 | 6.2 | 6.6 | 6.2 | 5.3 | 5.1 | 4.5 | 5.0 |
| Slowest | 11.6 | 7.7 | 7.1 | 7.2 | 6.2 | 5.5 | 5.5 | 5.1 | 5.3 |

With 32M flows, workers of 32 MiB wrote 167 bytes of scratch per flow against 110 at 48 MiB, although no sort spilled. Their finished parts probably
wait on the disk, which `plan` does not mention.

## Not built

- **Key windows beside the other sorts' scans**, for the [cold benchmark](cold-benchmark-0.4.md). The windows and their parts are planned with all task memory, so they would have to be
  half as large, and the busiest machine's CPUs need 60-70 of its 76 s anyway. One copy of the tables should let a reducer run beside the second scan. That was not
  measured on real machines; the simulated estimate is 90.7 s, against a recorded 92.9.
- **Windows for the sort by time.** Its shuffle costs 7 bytes per flow, and its own scan would cost 18.
- **A scan of its own for a sort of six hours**, whose shuffle would then stay in memory. By calculation that saves 4 bytes, but only at this benchmark's size.
- **The compact encoding for slices**, since the CPUs limit the warm and cold benchmarks and the night.
