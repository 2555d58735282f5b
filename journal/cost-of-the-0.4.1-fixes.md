# What the fixes of 0.4.1 cost in speed

Incremental nights that reuse an export take 1.2 to 1.85 times as long as in 0.4.0. Ingest and the standard nightly batch are within 0.4.0's range.

**Method.** 45a45079 (0.4.0) and bded4575 (0.4.1 before its release) alternated three times on an otherwise idle virtual machine: AMD EPYC, 32 cores, 128 GiB.
Each time ran the commands below on new clusters of 16 workers, without a warm-up and without evicting the input from the page cache.
The oracle checked every answer of `bench.compare`. In `bench.repeat`, the incremental and the full results agreed, and the oracle did not run.

```bash
make build && export PATH=$PWD/.env/bin:$PWD/build/bin:$PATH
tercet generate --format csv --records 40000000 --links 0 --seed 1 --output d/csv
python -m bench.generate --records 20000000 --links 4000000 --seed 1 --output d/nightly

tercet --cluster w/csv cluster up --workers 16 --memory 512MiB --threads 1
for i in 1 2 3; do sync; time tercet --cluster w/csv ingest f$i d/csv/flows; done
tercet --cluster w/csv cluster down && rm -rf w/csv
python -m bench.compare --data d/nightly --cores 16 --worker-memory-mib 96 --peers --repeat 3
python -m bench.repeat --data d/days --records 30000000 --seed 1 --cores 16 --repeat 2 --no-check
```

**Results.** Each cell is a median and a range, and a ratio divides the medians. It is bold if the median of 0.4.1 is outside the range of 0.4.0.
The samples come from only three clusters per commit, so they are not independent.

| Workload | Samples per commit | 0.4.0, seconds | 0.4.1, seconds | Ratio | Ratio of CPU time |
| --- | --- | --- | --- | --- | --- |
| CSV ingest, 40M flows, 3.8 GB in 40 files, 32 cores | 9 | 2.85 (2.41-3.02) | 2.64 (2.50-2.94) | 0.93 | 0.95, client only |
| Parquet ingest, 20M flows | 3 | 1.69 (1.58-1.86) | 1.67 (1.57-1.68) | 0.99 | 0.98 |
| Nightly batch, 20M flows | 9 | 3.56 (3.03-4.04) | 3.78 (3.46-4.14) | 1.06 | 1.04 |
| `bench.repeat`, 30M flows: incremental, first night | 3 | 7.51 (7.33-7.86) | 7.57 (7.43-8.31) | 1.01 | 0.97 |
| Incremental, clean nights | 6 | 1.70 (1.64-1.76) | 2.76 (2.31-3.32) | **1.63** | **1.17** |
| Incremental, corrected nights | 6 | 2.51 (2.31-2.65) | 3.69 (3.14-4.14) | **1.47** | **1.20** |
| Full, first and clean nights | 9 | 5.06 (4.68-5.20) | 5.09 (4.61-5.58) | 1.01 | 1.01 |
| Full, corrected nights | 6 | 4.56 (4.22-4.92) | 5.45 (5.05-5.66) | **1.20** | **1.20** |

In the three bold rows, the two ranges of seconds do not overlap. The bytes that the workers read differ by under 2%.

**Likely causes.** These are guesses: nothing was profiled or bisected.

- The incremental nights take 1.1 to 1.2 s more, and 2 to 4 CPU seconds more. The likely fix is [the content hash](damaged-export-file-is-kept.md):
  the client now reads and hashes the previous export before it submits the batch, and `list_intact_positions` takes a job's files one at a time.
  That fits the first night, which has no previous export and is no slower. If so, the cost grows with the export's size. Only one size was measured.
- The full corrected nights have no convincing cause. Every export now hashes its output and [ends with another check](machine-lost-after-its-check.md),
  but so do the other full nights, which are no slower. About half of the difference is that 0.4.0 ran these nights faster than its other full nights.

**Not measured.** Data beyond memory, several machines, distributed exports, buckets, JSON ingest, `--skip-stored`, `--follow`.

## The later fixes

51a2a02a and fe2dcd64 alternated three times on the same kind of machine, with the CSV ingest and `bench.compare` commands above and `--no-check`.
The incremental nights were not measured again. The nightly batch's difference was not profiled.

| Workload | Samples per commit | 51a2a02a, seconds | fe2dcd64, seconds | Ratio |
| --- | --- | --- | --- | --- |
| CSV ingest | 9 | 2.75 (2.56-3.69) | 2.82 (2.72-3.05) | 1.03 |
| Parquet ingest | 3 | 1.80 (1.70-1.88) | 1.73 (1.72-1.85) | 0.96 |
| Nightly batch | 9 | 3.76 (3.28-3.94) | 3.96 (3.82-4.34) | **1.05** |

## All fixes together

45a45079 and 8943c072 alternated three times on the same kind of machine, with the commands above and `bench.repeat --repeat 1`.
The oracle checked every nightly batch. The incremental nights were compared only with their full nights.

| Workload | Samples per commit | 45a45079, seconds | 8943c072, seconds | Ratio |
| --- | --- | --- | --- | --- |
| CSV ingest | 9 | 2.67 (2.50-3.62) | 2.77 (2.56-3.00) | 1.04 |
| Nightly batch | 9 | 3.72 (3.58-4.25) | 3.75 (3.56-4.21) | 1.01 |
| Incremental, clean night | 3 | 1.69 (1.62-1.81) | 3.12 (3.01-3.28) | **1.85** |
| Incremental, corrected night | 3 | 2.54 (2.37-2.67) | 3.03 (2.92-3.18) | **1.19** |
| Full, corrected night | 3 | 4.92 (4.70-5.48) | 4.75 (4.58-5.17) | 0.97 |
