# The time estimate

## Problem

`tercet plan` should be within 30% of real runs. It was 2.5 times too low for a sort beyond memory, and 10 times too low on
1,000 workers of 32 MiB. It knew nothing of disks, connections or workers that share a machine.

## The model

`src/jobs/time_estimate.h` and `.cpp` hold every constant. Each job states its CPU time, requests, and the bytes that it
scans, sends, writes temporarily and outputs. From those come five times:

- **CPU**, over the cores of the machines. A request costs a connection and a handshake if a worker cannot keep one per peer.
- **Network**, at a machine's all-to-all rate.
- **Disk**: the output, and the scans and temporary files that the page cache does not hold.
- **Serial**: the longest single task, which is the last merge of a components job.
- **Sample**: the one task per sort that reads from every worker and sorts the sample. It overlaps nothing.

The rates of the network and the disk are inputs. Below, they are the measured all-to-all rate and a median `dd` with fsync.

## First fit and validation

The CPU constants were fitted to each job family on one host. The others were fitted to runs on four machines: the nightly
batch, its statistics and one sort, with 4 large and with 32 small workers, and a sort of 600M flows beyond memory.

The constants were then frozen, and `tercet plan` ran on each cluster before the run. **None of these runs was fitted to:**

| Run | Measured, s | Estimate, s | Error against the median | With default rates, s | After the refit, s |
| --- | --- | --- | --- | --- | --- |
| Nightly, 8 machines | 29.8, 27.4, 25.9 | 31.2 | +14% | | 30.7 |
| The first held-out manifest, 8 machines | 32.6 | 31.6 | -3% | | 31.1 |
| Nightly, 32 machines | 31.8, 28.8, 29.6 | 30.2 | +2% | 27.6 | 28.5 |
| Nightly, 128 machines | 50.1, 44.1 | 61.7 | **+31%** | 38.0 | 51.8 |
| Nightly, 1,000 workers of 32 MiB | 206, 204 | 114.5 | **-44%** | 96.4 | 181 |
| One sort, 8 machines, partly from disk | 6.0 | 4.2 | **-30%** | | 4.2 |
| One sort, 32 machines | 4.2 | 3.8 | -9% | 3.4 | 3.8 |
| One sort, 128 machines | 4.8 | 6.1 | +27% | 3.5 | 6.1 |
| One sort, 1,000 workers of 32 MiB | 25.0 | 9.5 | **-62%** | 8.2 | **12.3** |
| Two sorts of 400M flows beyond memory | 69.8 | 69.1 | -1% | 57.6 | 69.1 |

On 128 machines the all-to-all rate was 58 MB/s before the runs and 92 after. The table uses their mean; with the first alone
the estimate was 74.7 s.

**The refit** followed those runs, so its column is fitted, not validated, and it is computed from the four printed times. A
serial task now slows down by the number of threads per core, a quarter of the shorter of serial and parallel time adds to the
longer instead of half, and a handshake costs 2.4 ms instead of 1.2.

**One sort on 1,000 small workers was still missed.** Its cores were only 40% busy, since one task sorts the sample and each
worker then has a single part, so the slowest decides. It also ran a minute after two machines had returned. Raising the
handshake's cost to fit it would put the batch on 32 small workers 60% too high.

Wrong guess: the sort beyond memory was thought to be limited by the disk alone. Its single core was 76-89% busy or stolen.

## Second fit: the missing causes

One constant is new, and no other changed. The steps, for that sort of 25.0 s:

| Cause | Model | Estimate, s |
| --- | --- | --- |
| | | 12.3 |
| The sample round | One task pays the client's half of a request to every worker, and sorts the sample. That gives 0.2 s on 128 workers (measured: 0.21-0.25), 0.5 s on 256 (0.36-0.45) and 1.9 s on 1,000 (3.9 with an earlier reader). | 14.2 |
| The slowest machine | A thread's last part cannot move to a faster machine. The slowest of n machines takes 1 + 0.18 ln n times the mean, 1.9 for 128, and the excess is divided by the parts per thread. It replaces the general 15% of idle time where it is larger. | 20.0 |

The 0.18 is fitted. It agrees with the factor of 2 between the machines' speeds, and with the 1.4-2 between the median and the
slowest of 128 machines in an all-to-all.

**Connections were undercounted.** The requests of a filtered job were multiplied by the assumed selectivity, but a task asks every
worker however few rows it gets. A filtered sort now counts the parts that it would have, and no requests are scaled. With the
slowest machine, that takes the CPU time of the batch on 1,000 workers from 66 to 146 s; its sorts ended at 168 s. The earlier
estimate of 181 s had rested on the last components merge alone.

**The recorded runs can now be planned without their cluster.** A hypothetical link log had a new link in every record, which made
the batch on 128 machines 56% too high. `--devices` and `--links` state the counts that a running cluster knows.
`tests/test_time_estimate.py` runs `tercet plan` for each row below and requires 30%. **All of them are fitted.**

| Run | Measured, s | Estimate at 3df7e89, s | Error |
| --- | --- | --- | --- |
| Nightly, 8 machines | 27.4 | 31.5 | +15% |
| The first held-out manifest, 8 machines | 32.6 | 32.0 | -2% |
| Nightly, 32 machines | 29.6 | 29.1 | -2% |
| Nightly, 128 machines | 47.1 | 53.1 | +13% |
| Nightly, 1,000 workers of 32 MiB | 205 | 193 | -6% |
| One sort, 8 machines, partly from disk | 6.0 | 4.3 | -29% |
| One sort, 32 machines | 4.2 | 3.9 | -8% |
| One sort, 128 machines | 4.8 | 6.2 | +29% |
| One sort, 1,000 workers of 32 MiB | 25.0 | 20.0 | -20% |
| Two sorts of 400M flows beyond memory | 69.8 | 67.7 | -3% |

The disk rate is 240 MB/s in every row, and the all-to-all rate the middle of the range in `real-machines.md`. The last row's manifest
and rates were not recorded. It uses one full and one filtered sort on four machines of 1 core, with which the earlier model gives
57.3 s at default rates, against the recorded 57.6.

Two rows are at the limit in opposite directions. The sort on 8 machines read partly from disk, which the planner cannot know, and
the one on 128 ran while the all-to-all rate rose from 58 to 92 MB/s. The estimate cannot be better than the rate that it is given.

The runs are of older builds, and the estimate is of this one, whose last components merge is faster. Two sorts on small workers also
informed the constant: 128 workers on 4 machines of 2 cores (4.4 s, -28%), and 256 on 16 of 4 cores (7.8 s, +19%).

## Second validation

Commit 3df7e89, with the constants frozen. `tercet plan` ran on each cluster before its jobs, with the median all-to-all rate just
measured and a disk rate of 250 MB/s. **None of these runs was fitted to**, though the last two rows resemble ones that were.

| Cluster | Run | Estimate, s | Measured, s | Error against the median |
| --- | --- | --- | --- | --- |
| 8 machines of 2 cores, workers of 3 GiB, 120M flows, 24M link events | Nightly | 31.7 | 35.0, 31.7 | -5% |
| | Held-out manifest | 31.9 | 38.2, 35.0 | -13% |
| | One sort | 4.1 | 6.09, 4.49, 4.29, 4.20 | -7% |
| 16 machines of 2 cores, 192 workers of 32 MiB, 128M flows, 16M link events | Nightly | 53.5 | 62.4, 63.2 | -15% |
| | Held-out manifest | 53.9 | 65.0 | -17% |
| | One sort | 7.6 | 10.82, 9.14, 8.87, 8.52 | -16% |
| 16 machines of 4 cores, workers of 8 GiB, 320M flows | One sort | 2.8 | 2.74-4.47, median 3.03 of ten | -7% |
| 4 machines of 1 core, 400M flows beyond memory | One sort | 56.2 | 80.2 | **-30%** |

The medians are within 30%, the last one only just (29.9%). The same sort took 62.1 s on those machines five minutes earlier, with an
earlier build and an all-to-all rate of 70 instead of 52 MB/s. **The first sort on new workers is missed** on large workers (-33% and
-37%) and just within on small ones (-30%). It has more kernel time, probably from memory that the virtual machine has not touched yet, and full
handshakes. The model has neither.

Every estimate is below its median, although the sort and the statistics have become faster since their CPU constants were fitted on one host.
On these machines the kernel and stolen time were 1.4 to 1.7 times the user time of a batch. Every job succeeded, and repeated runs had
equal results, but only the last two rows' clusters had an export checked. Nothing was validated above 16 machines.

## From a fit to a roofline

The fits above describe an engine with a scan per job family and three writes per shuffled record. They say nothing about shared
scans, and their test compared the model only with the runs to which it was fitted.

The fitted factors are now gone: the CPU utilization, the slowest machine, and the partial overlap of resources. The estimate is the
sample round plus the busiest resource. It counts disk operations beside bytes, and reads a dataset as often as the family with the
most scans needs it. The prices of I/O are in `src/planning/hardware_cost.cpp`. The CPU times per record and per request, and the
assumed selectivity, remain from the earlier measurements. **This model has not been validated on real machines.**

The link rate is the declared one, or else the speed of the leader's adapter. Two ways to measure it were considered and not built. The
peak rate of past shuffles is only a lower bound, and is far too low after small jobs. A probe at start-up would load every link of a
running cluster during a rolling restart. Virtual adapters state no speed, and then get 1 Gbit/s.

## From a roofline to a queueing model

The roofline gave 2.1 hours for the night, and 2.3 with 32 GB of memory. The corrected simulation gives 3.2 and 13.6. The estimate now also has these
mechanisms, each taken from the engine's code. No constant was fitted to the simulation.

- **The largest rows size a part's task.** They are the mean sorted row plus 12 bytes per address if the key has an address, and at least the planner's
  existing margin of 1.35. For stored rows of 26-29 bytes that gives 44-46 and 35-39; the full sorts' samples have 43-45 and 35.
- **Few tasks overlap badly.** A worker's tasks circulate among its CPUs, disk and link, as in a closed queueing network. Their number is what its memory admits.
- **Threads without memory idle.** That is the cliff at 32 GB, where one single-threaded part runs per worker.
- **Later sorts' exports reduce the scratch space of earlier ones**, as they always did in a run.

| Hours without faults | Simulated | Those four | No scan beside parts unless both shuffles fit | Links overlap the shuffle's reads (final) |
| --- | --- | --- | --- | --- |
| The night | 3.2 | 3.2 | 3.2 | 3.0 |
| 4 TB free | 4.9 | 3.6 | 5.2 | 4.7 |
| Uplinks at 2:1 | 3.6 | 3.6 | 3.6 | 3.3 |
| Uplinks at 4:1 | 4.5 | 4.8 | 4.8 | 4.4 |
| 32 GB | 13.6 | 11.7 | 11.7 | 11.5 |
| 4,000 machines | 9.6 | 11.8 | 11.8 | 11.6 |
| 50 machines | 2.3 | 2.1 | 2.1 | 2.1 |

The fifth mechanism was added after the miss at 4 TB, and the sixth after a test of a disk-bound sort rejected an estimate 1.4% above the disks' time.
All seven simulated times were known while the model was written. These were simulated only after it was final:

| Hours | Simulated | `plan` |
| --- | --- | --- |
| 8 threads | 4.3 | 4.3 |
| Disks of 500 MB/s | 8.9 | 8.6 |
| 128 GB | 2.3 | 2.6 |
| 48 GB | 5.0 | **2.9** |

**48 GB is missed by 42%.** The likely cause, not confirmed: a task of 34 GiB leaves no room for its output, which then passes through the disk.
The two cliffs are found, but their heights are off by -15% and +21%. `plan` and the simulation share the CPU and I/O prices, so their agreement says
nothing about those. The model takes the lowest task count of any sort for the whole batch, and has no faults.
