# The nightly batch after the fixes of 0.3.1's wrong answers

**On 1,000 workers.** At 95c1575, `bench.scale --repeat 1` ran the 400 jobs on 10M flows and 1,000 workers of 32 MiB, on one idle host of 32
cores. Every answer was checked. It took 10.3 s without a fault, 10.0 s with ten workers killed, and 12.2 s with ten paused. The data was far
smaller than the workers' total memory.

**Cost of the fixes.** Input permits had slowed single small sorts by about a quarter on a loaded host. The whole batch shows no such cost.
`bench.compare --cores 16 --worker-memory-mib 96 --repeat 4` ran on 20M flows, alternating, with every answer checked.

| Commit | Seconds, first series | Second series |
| --- | --- | --- |
| 4e5ba31 | 3.87, 4.20, 4.04, 4.27 | 4.49, 4.44, 4.49, 4.32 |
| c83e1e2 | 4.20, 4.24, 4.31, 4.31 | 4.71, 3.78, 4.16, 4.44 |

An earlier series of each commit exceeded its time limit of 110 s, and gave no figures.
