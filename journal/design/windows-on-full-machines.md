# Key windows on 1,000 full machines

All times are simulated estimates without faults, from one run each.

## Problem

The night took 2.30 h, of which its disks needed 1.83 and its CPUs 1.44. [Key windows](ordered-key-windows.md) save two of the four full
shuffles' files, but had taken 3.20 h. To beat the files, they must move over 0.45 GB per second and worker. The CPUs allow 0.8.

## The windows' rate

The first 130-300 s of the five sorts that start with `src_addr`, with 262,000 parts each instead of 111,000.

| Change | GB/s, steps of 5 s | Steps of 1 s |
| --- | --- | --- |
| Parts of several threads, reading ahead, 2 open windows of 10 GB | 0.32 | |
| 3 of 7 GB | 0.36 | 0.31 |
| 4 of 5 GB | 0.39 | 0.47 |
| A scan has half the threads | | 0.40 |
| Its units never move to another replica | 0.54 | 0.68 |
| 6 of 3.5 GB | 0.70 | |
| Corrections: the idle cache takes memory, a run costs CPU time, and late units move | 0.45 | |
| A worker runs one window's scan at a time | 0.55 | |
| The units of a queued scan stay (final) | 0.67 | |

The guess that the model's latency of 5 s was the cause was wrong: finer steps were no better, and the old night takes 2.29 h with them.
One worker's trace showed moved units, whose tasks each reserved a whole scan's memory and held up the window's barrier.

Tried in the model and not built: the link serves readers in order of arrival (0.54 to 0.61 with four windows, nothing with six or
for shuffle files), the same for the CPUs (worse), and fewer open windows around the 8% key's window (nothing).

**Reads.** 415 windows of 14,000 runs would take about 90 million reads per worker, or 4,500 s. Stripes would fix that, but give every scan of
one column a read per stripe. The boundary cache now reads each word on to a multiple of about 48 KiB instead, which needs no new format: an estimated
15 million reads, for 12% of the task memory. A first version read on into the next sorted run, and so read 16% too much.

**CPU.** A real sort in 802 windows spent roughly 120 µs per run and window, by symbol. The model now charges 150.

## Shuffle files

| The other seven sorts and the statistics, whose disks need 3,790 s | Seconds |
| --- | --- |
| Memory for 1.5 standard deviations of the sample's error instead of 4; a full store spills only its excess | 4,760 |
| The same with smaller parts, or with larger scan buffers (both dropped) | 4,680, 4,805 |
| Twice the threads per part | 4,435-4,455 |
| The larger group first | 4,375 |

The model now charges the spills that the sampling error causes, 1-2% of the windows' bytes. With 32 GB and on 4,000 machines, slices shrink to 32
rows so that most parts fit, and the others keep their threads and their output's memory.

## Results

These include the exports' dictionaries, which save 21% of the exported bytes for 15 ns per row. Without them and the groups' order, the night also took 1.89 h.

| Variant | Hours before | Hours | Times the busiest resource |
| --- | --- | --- | --- |
| The night | 2.30 | **1.89** | 1.26 (CPUs) |
| 50 machines | 1.93 | 1.72 | 1.21 (CPUs) |
| 4 TB free, with the disk space ledger's changes | 3.69 | 2.05 | 1.34 (CPUs) |
| Uplinks at 2:1 | | 2.38 | 1.45 (uplinks) |
| Uplinks at 4:1 | | 3.71 | 1.13 (uplinks) |
| 32 GB | 6.15 | 2.99 | 1.43 (disks) |
| 4,000 machines | 11.39 | 2.93 | 1.41 (disks) |

**The target of 1.75 h is missed.** The CPUs now need 1.50 h and the disks 1.38, so trading CPU time for bytes no longer pays.

## What these figures omit

- **A part's threads encode their output in turn**, for about 55 of a task's 330 ns per row, but the model divides all work among them. The new plans depend on that more than the
  old ones. With at most five busy threads per part, the night takes 2.23 h instead of 1.89, and 4.46 instead of 3.17 with 32 GB. Parallel encoding is the next step.
- The model ignores the slices' headers, about 1.6 bytes per row at 64 rows and 3.3 at 32.
- It assumes sorted runs of 2M rows. With much shorter ones, the planner chooses shuffle files.
- The window of the 8% key goes to disk, because `src_addr, start_time` cannot divide it. It takes 235 s.
- By calculation, the two sorts' part reports in the ledger grow from about 140 to 320 MB.

Not built: one shuffle for sorts that share only their first column, since a source with more rows than a part would need both shuffles anyway, and windows
for sorts that lead with the time, since the night's only one saves less scratch than its own scan would cost.
