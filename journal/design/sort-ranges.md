# How many ranges and parts a sort has

## Problem

Small ranges sort in cache, but every flush of a mapper's buffer is divided among all ranges, and the codec has a cost
per slice. Small parts balance threads and start the export early, but each costs one request per worker.

## Ranges

One mapper, a buffer of 1M flows, one core, ns per record:

| ranges | rows per slice | pack, classify, scatter | gather, unpack | encode | decode | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 512 | 1,950 | 30 | 13.9 | 7.1 | 4.4 | 22.7 |
| 1,024 | 980 | 34 | 13.5 | 7.7 | 4.3 | 22.5 |
| 2,048 | 490 | 28 | 12.3 | 8.4 | 4.2 | 22.1 |
| 4,096 | 240 | 39 | 15.9 | 14.8 | 5.9 | 21.9 |
| 8,192 | 120 | 37 | 18.0 | 20.2 | 6.4 | 22.0 |

The first plan was 8,000 ranges of 12,000 rows for 100M flows, so that each fits L2. That costs the mapper about 25 ns more
than 2,048 ranges, and the reducer's whole sort of 50,000-row ranges measures only 21 ns. So ranges grow until a slice
has 512 rows, and slices shrink, down to 64 rows, only to keep a range within the sorter's memory.

## Scaling

The 5-tuple sort with export on 16 cores. Worker CPU includes system time.

| workers | records | parts | wall s | worker ns per record |
| --- | --- | --- | --- | --- |
| 16 x 110 MB | 15M | 64 | 0.50-0.61 | 180-207 |
| 16 x 110 MB | 100M | 192 | 2.26-2.46 | 189 |
| 4 x 440 MB, 4 threads | 100M | 192 | 2.14-2.26 (2.72 on new workers) | 176-191 |
| 16 x 32 MiB | 15M | 128 | 0.62-0.66 | 227-247 |
| 16 x 32 MiB | 100M | 976 | 3.34-3.51 | 286-294 |

Nothing spilled in these runs, and under the 32 MiB cap the highest `VmHWM` was 22.5 MiB. `sort-tuning.md` has 150M.

1,000 workers of 32 MiB sorted the 100M flows as 124 parts, which the load bound requires, and spilled 2.1 GB of slices.
On 16 cores shared with other load, they used 68-76 core-s in three runs, idle heartbeats of 0.7 core-s per second
included, and 169 core-s in the first run after starting. That is 2.4-2.6 times the CPU of 16 workers of 32 MiB, and
3.6-4.0 times that of 16 workers of 110 MB. Half is system time, largely for the 124,000 connections. One part per worker
would need eight times as many.

## Balance

With one part per worker and equal row counts, the busiest of 6 workers received 1.7 times the mean *bytes*. The hot key
was not the cause: IPv6 flows encode in about twice the bytes of IPv4 flows, and they sort together. Weighting the
splitters by bytes would unbalance the rows instead. A worker now gets at least two parts, from different regions of
the keys.

Under `net` there is no position, so one record with almost two ranges' worth of copies lands in one range. Such sorts
have at least 8 ranges per worker, and a record that equals several splitters travels as two counts.

## Shapes

`python -m bench.sort_shapes --records 10000000 --repeat 2`, 16 workers of 110 MB, output to tmpfs, every output checked.
DuckDB sorts from memory with default settings and addresses as blobs, which is slower than its tuned configuration. At
this size about 0.2 s of each Tercet run is fixed: starting the client, the ledger, and publication.

| shape | Tercet s | ns per input byte | DuckDB s | ratio |
| --- | --- | --- | --- | --- |
| flow-key | 0.52 | 0.74 | 2.15 | 4.1 |
| narrow-key | 0.46 | 0.65 | 1.11 | 2.4 |
| wide-key | 0.44 | 0.63 | 1.37 | 3.1 |
| net | 0.40 | 0.56 | 2.14 | 5.4 |
| rank | 0.46 | 0.65 | 2.77 | 6.0 |
| sorted | 0.46 | 0.64 | 1.07 | 2.3 |
| reversed | 0.44 | 0.62 | 1.07 | 2.4 |
| identical | 0.24 | 0.34 | 0.53 | 2.2 |
| ipv6-prefix | 0.35 | 0.49 | 2.25 | 6.4 |
| narrow-record | 0.24 | 1.44 | 0.23 | 1.0 |
| strings | 0.39 | 0.73 | 1.37 | 3.5 |
| sort-benchmark | 0.78 | 0.78 | 1.71 | 2.2 |

Every shape but one is within 1.1 times the flow key's cost per byte and at least twice as fast as DuckDB. The 17-byte
`narrow-record` misses both goals at this size, where its 0.24 s is mostly the fixed cost. `sort-tuning.md` has later figures.

## Shapes of equal size, against a tuned DuckDB

`bench.sort_shapes --records 30000000 --repeat 2` gives every shape 2.1 GB. DuckDB has the settings of `bench.peers`. Both engines
wrote to tmpfs, on 16 cores of a shared machine. The oracle checked every shape at a thirtieth of this size, not in these runs.
DuckDB's second address representation ran only for `ipv6_prefix`, where it won, and earlier for `flow_key`, where it lost.

| shape | records | Tercet s | ns per byte | core-ns per byte | DuckDB s | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `flow_key` | 30M | 0.81 | 0.38 | 4.82 | 3.63 | 4.45 |
| `narrow_record` | 126M | 1.26 | 0.59 | 8.14 | 3.07 | 2.44 |
| `strings` | 40M | 0.94 | 0.44 | 5.62 | 5.63 | 5.98 |
| `sort_benchmark` | 21M | 1.23 | 0.58 | 8.13 | 3.33 | 2.71 |
| `narrow_key` | 30M | 0.68 | 0.32 | 4.11 | 2.27 | 3.32 |
| `wide_key` | 30M | 0.76 | 0.35 | 4.33 | 3.04 | 4.03 |
| `net` | 30M | 0.78 | 0.37 | 4.46 | 4.35 | 5.57 |
| `rank` | 30M | 0.81 | 0.38 | 4.27 | 7.00 | 8.69 |
| `sorted` | 30M | 0.78 | 0.37 | 4.58 | 2.23 | 2.86 |
| `reversed` | 30M | 0.73 | 0.34 | 4.49 | 2.20 | 3.00 |
| `identical` | 30M | 0.27 | 0.13 | 1.12 | 1.16 | 4.32 |
| `ipv6_prefix` | 30M | 0.59 | 0.28 | 3.50 | 1.95 | 3.32 |

Every shape is at least twice as fast as DuckDB. **The two random shapes miss the limit of 1.5 times the flow sort's cost per
byte**, at 1.55 and 1.53.

On ext4 they cost 1.85 and 1.75 times as much (1.61 and 1.54 s against 0.89 s). Random bytes do not compress, so they write 0.8
and 1.0 bytes per input byte where flows write 0.32, and the disk alone takes 0.9-1.1 s. DuckDB does not fsync. In the one
comparison on ext4, with other work on the disk, `narrow_record` took 3.7 s against DuckDB's 2.6 s.

Without retractions the sign now takes no bit, so a reducer's row of two `u64` has 2 words instead of 3; that gain was not
isolated. `sort-kernel-time.md` has four more attempts on narrow records, of which the best saved 4% of the kernels' time.
