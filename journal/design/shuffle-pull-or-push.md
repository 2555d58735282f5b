# Merged pull against push

## Problem

Both designs write a record once. A **pull** groups it by part on the mapper's disk, and reducers fetch it after the scan. A **push**
sends it during the scan to the worker that will sort it, which groups it on its own disk. That worker's buffer is divided among
only its own parts, so on N workers its extents are N times as large.

## Method

Commit d2dbb86 has `bench/programs/shuffle_variants.cpp`, and cc53010 removes it. It runs both designs on the engine's run buffers,
direct I/O and sockets, with 8 workers in one process and 1.03 GB of synthetic chunks. Scans and exports are paced at 125 MiB/s per
worker. In the fault runs, one worker and its exported parts are lost when half of the parts are done, and the loss is known at once.
Every run checks each part's number of chunks.

**The push was not built into the scheduler, and did not run on the cold benchmark.** The machine was overloaded, and all workers
shared its disk. The variants alternated.

| design | fault | seconds | CPU seconds | scanned MB | network MB | scratch MB |
| --- | --- | --- | --- | --- | --- | --- |
| pull | none | 2.92, 3.59, 2.19 | 3.3, 3.5, 2.2 | 1,027 | 900 | 1,029 |
| push | none | 3.32, 3.12, 3.20 | 3.8, 2.9, 3.2 | 1,027 | 899 | 1,029 |
| pull | one worker | 4.07, 3.08, 3.06 | 3.9, 3.2, 4.2 | 1,156 | 946 | 1,158 |
| push | one worker | 4.78, 3.82, 4.83 | 3.6, 2.9, 4.9 | 2,055 | 1,009 | 1,158 |

## Decision

Without faults they move the same bytes, and their times are within the noise. Under a pull, a lost worker's own Nth of the dataset is
scanned again. Under a push it held rows from every segment, so **the whole dataset** is scanned again. With ten failures in a round on
1,000 machines that is 1% of a scan against up to ten scans. Keeping the mapper's copy as well would avoid that, but writes every record
twice, as the release's prefetcher did. The pull is kept, and the prefetcher is removed.

The price is memory: only long runs and large parts make the pull's extents large (`shuffle-write-once.md`). The link is also idle
during a scan, unless the previous sort's parts are fetched meanwhile, which is why two sorts are open at once.

## A producer that is lost in the middle of a read

Its replacements divide its segments differently, so no offset in its stream means anything in theirs.

| option | verdict |
| --- | --- |
| Hold back each producer's chunks until all have arrived | Used up to the reader's buffer of 320 KiB, which covers most statistics. |
| Tag stored slices with their producer, and skip a lost one's | Used by sorts. It reuses the slice's header, and works after a spill. |
| Start the task again | The rest. A reader is in the middle of one producer at a time, so this affects about one reader in N. |

"Busy" is an ordinary response and not a keep-alive frame. The disk threads send it whenever a read completes, so a disk that hangs
produces a timeout, and the request of a reader that has gone leaves the queue within a second.
