# The nightly batch's profile on Zen 3

## Problem

The warm batch should be 1.4 times as fast as that of 0.3.1, which needs about 30% less CPU time. **The kernels below save under 1%, so
they do not reach that target.**

The profiles are of 20M flows on 4 workers of 110 MiB and 6 cores with AVX2, at a load average of 130. The batch took 38.5-41.9 CPU s, so 1% is
20 ns per flow. The load inflates context switches and etcd's share, and the samples include the cluster's start.

## Profile and roofline

| Work | Share | Limit |
| --- | --- | --- |
| Packing and unpacking rows | 7.0% | 4.3% at the microbenchmark's 5.6 and 4.6 ns per row, twice for about 4.2 rows per flow |
| etcd; the leader | 6-7%; 4% | A fifth of etcd's samples are from its start. |
| Writing scratch files and memory files | 3.7% | A fifth is the copy itself; the rest is mostly page management. |
| The exporter | 5.3% | Reading parts takes 1.5%, and copying pages 1.2%. |
| Sorting ranges | 4.8% | |
| Net tables | 4.5% | See [sketch-key-runs.md](sketch-key-runs.md). |
| Hashing keys | 4.4% | Ten AES rounds per block. Fewer would change the results. |
| Decoding; encoding words | 4.5%; 3.0% | |
| Row checksums | 2.3% | 2.1% at the microbenchmark's 4.5 ns per row |
| Page faults | 1.6% | |

No function exceeds 4.4%. Removing every copy between a reducer and its file would save at most about 6%, and was not attempted.

## Attempts

CPU ns per row in a microbenchmark on 16,384 flows: the 5th percentile of 201 passes, in alternating runs. The output bytes were equal.

| Attempt | Before | After | Outcome |
| --- | --- | --- | --- |
| Merge a split array with one blend and one permutation, instead of two of each | 6.2 | 5.0 | Kept. Times are for decoding whole slices. |
| Count an address's equal bytes with a byte sum, and compare candidates without gathers | 8.2 | 7.5 | Kept |
| Prefetch each word's next tile in `pack_rows` | 5.6-6.1 | 5.8-5.9 | Not kept |
| The same in `unpack_rows` | 4.6 | 4.7 | Not kept |
| The same in the checksum | 4.5 | 4.9-5.1 | Not kept |
| Compress each half of a vector apart, without a lane-crossing permutation | 12.7-13.1 | 12.8-12.9 | Not kept |
| Track a delta block's widest miniblock in a register | 4.2-4.3 | 4.1-4.2 | Not kept |

I expected the prefetches to help, since a block has 14 arrays and nearly fills the L2 cache of 512 KiB. They were not timed in a whole batch.
