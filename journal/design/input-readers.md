# Input readers

## Problem

Ingest must read a dozen collectors' files as well as Parquet, CSV and JSON, name the line of a bad value, use every
core on one large file, and stay under 512 MiB. The targets are 3M records/s per core for Parquet and 1M for CSV.

## Design

A format only cuts its file into chunks and gives each chunk's fields as text or as Arrow arrays. Two mappers turn
fields into records: one by column name, one by the table of collectors. A thread keeps to its own stream (a text file
or a row group) and shares another's when none is left, so one large file is still decoded in parallel.

Arrow's CSV reader was considered and not built: collectors' files need comments, trailers and runs of spaces, and
errors need physical line numbers under parallel parsing. Parquet, IPC, gzip, zstd and JSON parsing are library calls.

## End to end

The client, 3 workers, the coordinator and etcd shared one core, with 3 replicas on disk. The machine's other cores
were busy.

| input | three runs | records/s |
| --- | --- | --- |
| 8M flows, zstd Parquet | 2.06, 2.22, 2.01 s | 3.6M to 4.0M |
| 4M flows, CSV | 2.31, 2.83, 2.69 s | 1.4M to 1.7M |

Of the client's time for Parquet, half is in zstd. With 16 cores and 16 workers, 20M flows took 1.0 s.

## Readers

CPU ns per record of `ingest --dry-run`, best of three, including 50 to 65 ms of start-up spent loading Arrow's
libraries. The same binary varied by up to 40% with the machine's load, so only large differences mean anything.

| input | byte loop | vector scanner |
| --- | --- | --- |
| nfdump JSON array | 4,538 | 2,708 |
| SNAP edge list | 113 | 59 |
| `flow` CSV | 608 | 606 |
| the same, every field quoted | 1,011 | 1,083 |
| nfdump CSV, 48 columns | 1,303 | 1,369 |
| nfdump CSV, 10 columns | 723 | 499 |
| CICFlowMeter | 1,727 | 1,404 |
| SiLK, Zeek, VPC text | 1,104, 839, 882 | 858, 593, 653 |
| goflow2 JSON Lines | 1,514 | 1,353 |
| Argus, pmacct | 742, 639 | 883, 1,124 |

Formats without a scanner: Arrow IPC 67, Sort Benchmark 116, Parquet 231, VPC Parquet 937. A thousand files of 100 rows
cost 0.15 to 0.5 ms each. The worst gap was finding the ends of objects in a JSON array (61% of its time). The scanner
was expected to speed up plain CSV too and did not: splitting was under a fifth of its time, and addresses and
integers are most of the rest.

## Memory

| change | peak of the client |
| --- | --- |
| 20M flows, Arrow's default allocator (mimalloc, huge pages) | 405 to 414 MiB |
| jemalloc | 207 MiB |
| the system allocator (kept: it exists in every Arrow build) | 178 to 209 MiB |
| 150 columns of distinct integers, two row groups | 923 MiB |
| the same, trimming the heap after a large stream | 592 MiB |
| another such file, with row groups of 300,000 rows and 16 threads | 994 MiB |
| the same, decoding a few columns at a time through temporary files | 662 MiB |
| also reading the sample a few columns at a time (kept) | 369 MiB |

Each column's reader holds a page and a dictionary, about 3 MiB. The second step was missed at first: the 1,024 rows
that schema inference reads opened every column too.

## Ambiguous input

- A date without a year needs `--year`. The file's modification time would be wrong silently, and would give a
  retraction another time than its record.
- `01/02/2024` needs `--date-order` even if other rows settle it, so that a record does not depend on its file.
- Testing variations of clean files found two silent misreads, both in inference: `12.000` beside `1.234,5` became 12,
  and 64-bit IDs written as `N.0` became `f64`. Both are now errors or exact.
- A CSV export guards formulas with an apostrophe. Removing it only beside a `_manifest.json` would break copied
  parts, so it is always removed, with a note and `--keep-apostrophes`.

## Fuzzing

`tests/fuzz/run.sh`'s targets ran ten minutes each under ASan and UBSan, on a heavily loaded machine, with no finding:
values 11.4M inputs, codec 2.9M, segments 1.5M, `where` 989K, manifests 779K, RPC frames 73K, text files 45K and
messages 3.1M. The end-to-end tests, not the fuzzer, found the one crash: GCC 15 destroys a temporary that a
conditional expression in a range-for initializer never constructed, which broke every read from stdin.

## On 16 cores

Durable ingest of flows into 16 workers with 3 replicas, every process on the same 16 cores of a shared machine.

| input | cluster on | records | wall s | million records/s per core | core-ns per record: client, all processes |
| --- | --- | --- | --- | --- | --- |
| Parquet with zstd | tmpfs | 100M | 3.96, 3.97 | 1.6 | 325, 500 |
| the same | ext4 | 100M | 5.0-5.4; once 2.8 on a faster host | 1.2; 2.2 | 310, 450 |
| CSV | ext4 | 80M | 3.47 | 1.4 | 490, 600 |

CSV meets its target of 1M. **Parquet misses 3M**, which would be 2.1 s. Two copies of 3.1 GB take this disk 3.3 s before the
acknowledgement. Of the client's time, zstd takes 95 ns, copies 24, conversion to words 15, the summary 15, and Arrow's new zstd
context for each page 12. The workers need about 150 ns to receive, write and verify their copies.

Parsing full IPv6 addresses without `inet_pton`, and without a branch on each group's length, took them from 93 to 45 ns per
flow. The same scanner gained about 10% on integers, within the noise, and was removed there.

## Parquet at 3M records/s per core

The target allows 333 core-ns per record. A profile of 40M flows on 8 cores, before the changes below, as shares of all busy time:
zstd 26%, the kernel 31% (two copies through sockets, the page cache and ext4), Arrow and Parquet with their copies and allocations
25%, and Tercet's conversion, summary, checksum and encoding 14%.

**Roofline.** A flow takes 31 bytes, and two copies are durable before the acknowledgement. So 16 cores at the target need a disk of
3.0 GB/s. This one writes 1.0 to 2.4 GB/s, and 35-50% of the cores' time is idle. zstd and the kernel alone take about 200 core-ns.

| attempt | measure | before | after | kept |
| --- | --- | --- | --- | --- |
| Read fixed-width columns through Parquet's `ReadBatch`, not Arrow's array reader | libparquet, libarrow and libc, relative to zstd's time | 0.95 | 0.48 | yes |
| Vectorized conversion of addresses, signed integers and times | `convert_array`, relative to zstd's time | 0.15 | 0.09 | yes |
| Both | 30M flows, 8 cores, tmpfs, s | 1.83, 1.74, 1.67 | 1.59, 1.42, 1.45 | |
| Start writeback after every 2 MiB of a segment | 60M flows, 16 cores, ext4, s | 2.77, 2.40, 2.80 | 2.25, 2.29, 2.38 | yes |
| 160 MiB of segments in flight instead of 64 | the same | 2.44, 2.63, 2.43 | 2.33, 2.68, 2.31 | no: 100 MiB more memory |

The runs alternate, on a Zen 5 whose other cores were busy. **The target is still missed:** 2.6M records/s per core on tmpfs, and 1.6M
on 16 cores with one disk. I had expected the vectorized loops to remove `convert_array` from the profile, and they removed a third of it.
Arrow's new zstd context for each page costs another 3%; avoiding it would mean decompressing pages ourselves.
