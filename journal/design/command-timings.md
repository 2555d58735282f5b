# Command timings

## Problem

The benchmarks time `run`. A slow command elsewhere would go unnoticed, so `PYTHONPATH=python python -m bench.commands`
times the others. `input-readers.md` has each reader.

## Before the fixes

One run, with 4 workers of one thread on tmpfs and a fifth as many link events as flows. The 16 cores had a load of over
100, so only CPU time is comparable, and a second run at a load of 550 raised even that by up to 70%. The servers' time
has a resolution of 10 ms. Four commands were timed separately, once, by wall time: `cluster init` takes 19 ms for 4 hosts
and 1.5 s for 1,000; with 10M links on 5 workers, `batch rerun` of a refused job takes 19 ms, `decommission` 0.5 s and
`recover` 4.3 s.

| Milliseconds: wall / client CPU / servers' CPU | 1,000 flows | 4,000,000 flows |
| --- | --- | --- |
| `cluster up` | 407 / 32 / 0 | 277 / 26 / 0 |
| `--version` | 139 / 61 / 10 | 91 / 51 / 10 |
| `generate` | 318 / 65 / 10 | 726 / 630 / 10 |
| `ingest` | 293 / 63 / 20 | 1267 / 737 / 500 |
| `ingest`, a repeated batch ID | 151 / 52 / 0 | 761 / 652 / 20 |
| `ingest --dry-run` | 214 / 60 / 10 | 1590 / 580 / 60 |
| `ingest links` | 249 / 58 / 40 | 431 / 143 / 110 |
| `cluster status` | 25 / 8 / 0 | 33 / 11 / 0 |
| `cluster wait` | 24 / 8 / 0 | 11 / 8 / 0 |
| `dataset list` | 19 / 7 / 0 | 27 / 9 / 0 |
| `dataset describe` | 16 / 8 / 0 | 21 / 7 / 0 |
| `storage status` | 15 / 7 / 0 | 17 / 7 / 0 |
| `storage configure` | 30 / 8 / 10 | 22 / 7 / 0 |
| `plan` | 26 / 7 / 0 | 31 / 8 / 10 |
| `run` | 76 / 7 / 50 | 540 / 8 / 1450 |
| `run --output` | 186 / 53 / 60 | 634 / 345 / 1330 |
| `sort` | 64 / 8 / 40 | 520 / 10 / 1130 |
| `percentiles` | 65 / 8 / 10 | 72 / 9 / 100 |
| `ranks` | 47 / 7 / 30 | 31 / 8 / 10 |
| `f2` | 41 / 7 / 10 | 72 / 7 / 100 |
| `distinct` | 71 / 7 / 20 | 68 / 8 / 70 |
| `heavy-hitters` | 111 / 8 / 10 | 75 / 9 / 60 |
| `components` | 61 / 7 / 30 | 346 / 9 / 310 |
| `export` | 237 / 57 / 10 | 448 / 344 / 130 |
| `export --format csv` | 669 / 59 / 30 | 1307 / 1363 / 70 |
| `ingest` of that CSV | 145 / 54 / 40 | 1516 / 2160 / 500 |
| `batch list` | 17 / 7 / 0 | 11 / 8 / 0 |
| `batch show` | 18 / 7 / 0 | 17 / 7 / 10 |
| `batch wait` | 11 / 7 / 0 | 23 / 7 / 0 |
| `batch cancel` | 16 / 7 / 0 | 16 / 6 / 0 |
| `job show` | 11 / 7 / 0 | 15 / 6 / 0 |
| `job cancel` | 13 / 7 / 0 | 21 / 9 / 10 |
| `job delete-output` | 45 / 7 / 10 | 21 / 9 / 0 |
| `batch delete` | 19 / 7 / 10 | 22 / 9 / 20 |
| `dataset compact` | 14 / 7 / 0 | 54 / 9 / 20 |
| `dataset compact --net` | 116 / 9 / 40 | 264 / 9 / 290 |
| `dataset expire` | 43 / 7 / 30 | 112 / 9 / 150 |
| `dataset undo` | 34 / 9 / 10 | 21 / 8 / 10 |
| `dataset drop` | 21 / 8 / 0 | 29 / 9 / 20 |
| `cluster stop` | 19 / 7 / 10 | 21 / 8 / 10 |
| `cluster start` | 83 / 9 / 10 | 48 / 10 / 0 |
| Python: ingest_table, flows in Arrow | 165 / 58 / 20 | 1587 / 624 / 600 |
| Python: ingest_table, links in pandas | 425 / 74 / 20 | 388 / 120 / 130 |
| Python: plan_batch | 25 / 9 / 0 | 39 / 10 / 0 |
| Python: run_batch | 84 / 8 / 30 | 376 / 9 / 860 |
| Python: submit_batch | 19 / 8 / 20 | 52 / 9 / 20 |
| Python: wait_for_batch | 31 / 9 / 10 | 481 / 8 / 880 |
| Python: get_batch | 19 / 8 / 0 | 37 / 9 / 10 |
| Python: cancel_batch | 13 / 7 / 0 | 18 / 7 / 0 |
| Python: read_output | 125 / 63 / 20 | 1039 / 562 / 220 |
| `ingest --format gensort` | 242 / 68 / 10 | 1662 / 837 / 1330 |
| `export --format raw` | 91 / 48 / 10 | 739 / 703 / 850 |
| `cluster restart` | 580 / 38 / 10 | 552 / 39 / 50 |
| `cluster down` | 41 / 9 / 0 | 29 / 8 / 0 |

## Gaps

| Gap | Cause | Outcome |
| --- | --- | --- |
| CSV export, at four times Parquet's CPU time | A string append per field, and `to_chars` branching on each number's length | Fields are written through a pointer, with branch-free digits and a table of octets. User time for 2M flows fell from 0.88 and 0.77 s to 0.45 and 0.37 s in alternating runs, with identical output. |
| `--version`, 51 ms | It loaded Arrow, as `--help` must | 11 to 13 ms |
| 45 ms more for any command that reads or writes files | Loading Arrow's libraries | Kept |
| Parquet ingest | A third of the client's time is zstd, a fifth Arrow's decoding, and a sixth Tercet's code | Kept. Client and servers took 309 ns per flow here, or 3.2M records/s per core, and 485 ns in the second run. |
