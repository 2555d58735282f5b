# From a sorted block to a Parquet file

## Problem

A reducer encoded each sorted block as a segment frame. The exporter verified and decoded that, and encoded the block again
as Parquet pages. The nightly batch exports 4.7 rows per stored record, so each ns per row is 0.5 core-seconds of the
benchmark with 100M flows.

Figures are CPU ns per row for the output of the 12 nightly sorts of 4M flows, on one core of a busy AMD EPYC virtual
machine with AVX-512. They include writing the file. Runs varied by about 15%.

## Pages on the reducer

| Design | Reducer | Exporter | Part, bytes per row |
| --- | --- | --- | --- |
| A segment, encoded again by the exporter | 10 | 39-41 | 20.5 |
| **A stream of pages, arranged by the exporter** | **22-24** | **11-13** | **22.8** |

The exporter's share matters most when one client exports for a whole cluster. The reducer does not write whole row groups:
it would need 4 MiB per open part, and the footer needs libparquet, which the server does not load.

A worker does not know the export's format, which may even change when an export is resumed. So a CSV export decodes the
pages with libparquet, and takes 270-310 ns per row instead of about 210. Parts with ranks, floats, bytes or strings remain
segments, which keeps the raw format at its old speed.

## Profile and roofline

| Work | ns per row | Limit |
| --- | --- | --- |
| Delta pages, 7 columns | 5.0 | 0.7 ns per value, in vector code |
| Zstandard frames of ordered addresses | 8.0 | Two dependent table steps for each changed address |
| Snappy elements of unordered addresses | 4.5 | One hash table access per address |
| Dictionary pages, 3 columns | 3.0, now 0.7 plus the narrowing to bytes | A scalar lookup per value became one byte permutation per 16 table entries |
| Bounds and checksum | 1.6 | Cache bandwidth |
| The exporter | 12 | Two copies of 23 bytes through memory, the checksum and the direct write |

Two attempts gained little. Removing a mispredicted branch from the address suffixes saved under 0.5 ns. Reading CSV fields
from the word arrays, without first copying the row, gained nothing and was reverted.

## libzstd

The hand-written frame encoder was replaced in turn by each of libzstd 1.5.7's interfaces. Times are for a whole export from
segments, in four runs.

| Encoder | ns per row | Bytes per row |
| --- | --- | --- |
| **Hand-written, with fixed tables** | **41-47** | **22.83** |
| `ZSTD_compressSequencesAndLiterals` on the same matches, level -1 | 50-54 | 22.52 |
| The same at level 1, with Huffman literals | 65-69 | 22.26 |
| `ZSTD_compressCCtx`, level -1 | 103-106 | 20.97 |
| The same at level 1 | 109-120 | 20.79 |

The sequence interface costs 20% more time for 1.4% fewer bytes, and libzstd declares it experimental and for static linking
only. The hand-written encoder stays. The general compressor would pay only where a written byte costs over 30 core-ns; with
two cores per disk of 125 MiB/s it costs 15.

## fastparquet

fastparquet 2025.12 returned wrong integers, without an error, for every delta miniblock of 29 to 56 bits, and crashed above
that. It did the same on Arrow's files. One flow of over 128 MB gives a page of `bytes` such a width.

| Remedy | Bytes per row |
| --- | --- |
| None | 22.83 |
| Such pages in `PLAIN` | 23.14 |
| **A new page at each wide delta; `PLAIN` only if that is smaller** | **22.83** |

Splitting is free because an outlier no longer widens its whole delta block. With it, fastparquet and Arrow returned the same
integers and times for the first part of each nightly sort of 20M flows, with values of up to 34 bits.

A 64-bit column in which most deltas have 29 to 56 bits, such as unordered times that span weeks, would nearly double in
`PLAIN`. So such pages remain deltas once `PLAIN` pages have added 5% to the file, and fastparquet still misreads them.
