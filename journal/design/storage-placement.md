# Placement, segment size and rewrites

## Copysets with equal shares

Copysets from random permutations leave N mod 3 workers out of each permutation, and all of them change when a worker
joins. Instead the triples {0, 1, 4} and {0, 2, 7} slide around a ring. Their six differences are distinct, so there
are 2N copysets with a scatter width of 12, the same ratio as permutations give. One turn of the ring makes every
worker first, second and third once. A pair determines its triple, so the leader needs no record of where the third
copy belongs.

Round-robin was not enough. Each reader thread ends with a short segment, and a test with 5 workers and 20 planned
segments failed its limit of 15% between the shares in one run of two. The client now takes the offered placement
whose workers have the fewest bytes of the batch. With 20M flows on 16 workers, round-robin alone gave 97.7 to
100.1 MiB per worker.

## Cost of ingest

20M flows from zstd Parquet, 16 workers, 16 cores, three copies, 27.6 bytes per record and copy. Three runs each, on a
busy machine.

| Variant | Wall seconds | Workers' CPU seconds |
| --- | --- | --- |
| 256 KiB chunks | 1.18 to 1.31 | 5.7 to 6.1 |
| With `fallocate` before the first chunk | 1.06 to 1.38 | 5.2 to 6.3 |
| Also 120 KiB chunks, below malloc's mmap threshold | 1.27 to 1.41 | 6.1 to 6.8 |

Neither change was kept. The client used another 6.3 to 8.5 s, so this was about 1.5M records/s per core, half of the
target, before the RPC server reused its receive buffers. The workers' time is nearly all in the kernel: receiving, the page cache and fsync. Checksum, summary and
encoding are about 12% of the client's time, and reading Parquet most of the rest. `O_DIRECT` would save a copy, but
the first job would then read from disk; it was not tried.

## One rewrite for undo, expiry and compaction

Small segments must be merged within seconds, yet a batch must stay undoable for weeks. A merged segment therefore
keeps its rows in order, and the catalog lists its runs of rows by batch. Undo, expiry, merging and net compaction are
then one worker task: concatenate these runs, above this watermark. A filter applied at read time was the alternative;
it would have made record counts inexact, slowed every scan and freed no disk.

After 1,500 ingests of 100 records, automatic compaction left 66 segments, and a `ranks` job took 29 ms against 27 ms on
a single ingest of the same size. At that size both are mostly fixed cost.
