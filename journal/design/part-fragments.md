# Encoding one part on many threads

## Problem

A part's threads sorted their ranges in parallel, and then shared one set of encoders in turn. Unpacking rows, filters, checksums and
Parquet pages were all serial. That limits a part to about 1.5 busy threads, and a part of several GiB has up to 32.

## Design

A *fragment* is a sequence of ranges with about 1M to 4M rows, or one larger range. One thread sorts it and encodes it as whole row groups,
with its own dictionaries. The frames wait in memory that is already reserved for the part's output. In its turn, the thread completes
their headers, whose checksums include the row position, and appends them. The stream's format is unchanged.

- A thread that gets no memory for a frame waits for its turn, and appends what it has.
- Each thread's encoders take about 6 MiB per output. A part without that memory, or with under 3M rows or 3 threads, shares them as before.
- So do parts that are segments: stored outputs, ranks, partitions, floats, bytes and strings.
- Each fragment cancels its own retractions. A refined range could end between a retraction and its insertion, which was harmless with one
  canceller. The refiner's sample now has equal signs.

| Alternative, not built | Objection |
| --- | --- |
| One thread per column, which keeps the bytes identical | The row group's end depends on all columns, so every block needs a barrier. |
| One memory file per thread, concatenated at the end | It allocates every page twice, and the serial copy overlaps nothing. |
| One fragment per range | A range can have 10,000 rows, too few for a row group's dictionaries. |

## Result

The 12 nightly sorts of 20M flows ran on 2 workers of 4 threads and 6,000 MiB, on 6 cores of a Zen 3 host with a load average of 130. A temporary
patch forced dictionaries and parts of up to 5M rows, which made fragments of 1.25M rows, and read each thread's CPU clock. Runs alternated.

| | Shared encoders | Fragments |
| --- | --- | --- |
| Serial share of sorting and output | 67.0%, 67.0%, 67.3% | 8.6%, 8.1%, 8.8% |
| Limit on a part's busy threads, computed from it | 1.5 | 12 |
| CPU s of the batch | 26.4, 27.7, 25.7 | 25.7, 26.4, 24.8 |
| Wall s, which later runs showed to vary threefold | 12.0, 15.8, 11.7 | 10.9, 10.3, 8.9 |
| Exported MB | 1,720 | 1,724 |

Receiving a part's input remains serial, and is outside these shares. Parts of GiB on 32 threads were not run.

Each fragment's last row group is short, which caused the 0.2% of growth. These changes were tried against it, in all parts:

| Change | Exported MB |
| --- | --- |
| Dictionaries sized for 256K rows instead of 160K; for 104K | 1,726; 1,728 |
| **No minimum saving for a dictionary** | **1,716**, in 24.1 CPU s. Only fragments use it. |
