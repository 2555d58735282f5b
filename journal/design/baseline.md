# The baseline

The tag `baseline` is commit 93a9c7c, the first on which the whole nightly batch was checked end to end:

- `make demo` and `make test` (13 unit test programs, 355 cluster tests) passed from a clean clone with no environment.
- On 20M flows and 4M link events, 16 workers of 64 MiB gave 400 successes within 3 rounds and their caps, each equal to the oracle's answer.
- 3 workers, and 13 workers with reversed ingest order, gave the same 400 results and the same exported rows on that data.

Its skew tests passed, but on an overloaded host one worker of 13 received 1.77 times the mean of a sort. Commit 9cb517d fixed that
(`scheduler.md`). The kernels were tuned before this commit, so their gains are in their own entries and not in a comparison with it.

## Commit c34d839

The baseline alternated with this commit and the peers in the runs of `docs/performance.md`. Its own answers were not checked.

| workload | baseline, s | CPU s, baseline and c34d839 | time relative to c34d839 |
| --- | --- | --- | --- |
| nightly batch | 20.3 (19.3-23.4) | 299, 176 | 1.69 (1.47-2.07) |
| its statistics | 9.53 (9.46-10.9) | 135, 67 | 1.86 (1.71-2.17) |
| full sort | 2.61 (2.47-2.92) | 32.5, 21.2 | 1.33 (1.06-1.51) |
| percentiles alone | 0.104 (0.102-0.129) | 1.0, 0.7 | 1.02 (0.98-1.51) |
| ranks alone | 0.060 (0.058-0.069) | 0.6, 0.4 | 1.16 (0.93-1.42) |
| F2 alone | 0.489 (0.475-0.492) | 5.6, 2.9 | 1.85 (1.69-2.02) |
| heavy hitters alone | 0.265 (0.263-0.291) | 3.1, 1.3 | 2.18 (2.08-2.46) |
| distinct alone | 0.204 (0.201-0.207) | 2.4, 1.2 | 1.71 (1.61-1.75) |
| components alone | 0.254 (0.247-0.256) | 2.3, 2.1 | 0.95 (0.91-1.06) |
| ingest of the flows, once per step | 13.6, 3.75, 3.79 | 37, 31 | 2.4, 1.4, 1.2 |

The sort had gained nothing on this machine at 4893a5c, below, so its gain is that of the changes in `sort-avx2.md`,
`parquet-export.md` and `sort-output-timeline.md`. Those entries time each change against its parent, not against the tag. Its wall
time fell less than its CPU time, because the disk now limits it.

## Commit 4893a5c

The baseline alternated with that commit and the peers in the same way: 100M flows, 16 cores of a
32-core Zen 3 virtual machine that ran nothing else, medians of three runs. The baseline's answers were not checked in these runs.

| workload | baseline, s | CPU s, baseline and 4893a5c | time relative to 4893a5c |
| --- | --- | --- | --- |
| nightly batch | 19.5 (18.7-20.2) | 294, 215 | 1.29 (1.17-1.38) |
| its statistics | 10.3 (9.6-10.6) | 138, 77 | 1.75 (1.58-1.93) |
| full sort | 2.42 (2.29-2.56) | 31.8, 30.6 | 0.98 (0.92-1.07) |
| percentiles alone | 0.122 (0.111-0.129) | 1.0, 0.9 | 1.01 (0.90-1.23) |
| ranks alone | 0.063 (0.061-0.063) | 0.6, 0.5 | 1.13 (1.00-1.19) |
| F2 alone | 0.498 (0.487-0.499) | 6.2, 3.6 | 1.61 (1.49-1.66) |
| heavy hitters alone | 0.257 (0.256-0.283) | 3.0, 1.4 | 1.98 (1.73-2.21) |
| distinct alone | 0.205 (0.202-0.208) | 2.3, 1.4 | 1.49 (1.45-1.57) |
| components alone | 0.251 (0.246-0.267) | 2.3, 2.3 | 0.85 (0.83-1.03) |

The batch's gain of 4.4 s equals that of its statistics. **The full sort had gained nothing on this machine.** Its changes were tuned on
Zen 5, and this one runs the AVX2 kernels; it was not profiled here. Components alone may be slower, though the ranges overlap.

Two earlier commits were timed on machines of this type. Commit 32bed83 had 19.3 s for the batch against the baseline's 25.0 s, and
2.63 s for the sort against 2.96 s. The later commit 7b09d5c had 20.2 s against 20.5 s in one run, and 2.66 s against 2.74 s, so
the gains of that first comparison were probably noise. `run` then `export` took 4.59 s on 7b09d5c and 3.32 s on 4893a5c.
