# The time estimate

## Problem

`tercet plan` should be within 30% of real runs. It was 2.5 times too low for a sort beyond memory, and 10 times too low on
1,000 workers of 32 MiB. It knew nothing of disks, connections or workers that share a machine.

## The model

`src/jobs/time_estimate.h` and `.cpp` hold every constant. Each job states its CPU time, requests, and the bytes that it
scans, sends, writes temporarily and outputs. From those come four times:

- **CPU**, over the cores of the machines. A request costs a connection and a handshake if a worker cannot keep one per peer.
- **Network**, at a machine's all-to-all rate.
- **Disk**: the output, and the scans and temporary files that the page cache does not hold.
- **Serial**: the longest single task, which is the last merge of a components job.

The rates of the network and the disk are inputs. Below, they are the measured all-to-all rate and a median `dd` with fsync.

## Fit and validation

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

**One sort on 1,000 small workers is still missed.** Its cores were only 40% busy, since one task sorts the sample and each
worker then has a single part, so the slowest decides. It also ran a minute after two machines had returned. Raising the
handshake's cost to fit it would put the batch on 32 small workers 60% too high.

Wrong guess: the sort beyond memory was thought to be limited by the disk alone. Its single core was 76-89% busy or stolen.
