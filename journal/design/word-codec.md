# The word codec and the segment reader

## Problem

Every scan, shuffle and export passes through one codec, which sees only arrays of 64-bit words. Plain frame-of-reference
packing fails on flows: a quarter of the addresses are IPv6, so both words of an `ip` column need 64 bits, and one large
Pareto value widens a whole block. LZ4 had been measured at 100 ns per record, a quarter of a whole sort's budget.

All figures are for flows (14 words per record), on one core of an AMD EPYC virtual machine with AVX-512 at 2.75 GHz,
while other work ran. Repeated timings differed by up to 25%.

## Packing layout

Values are packed horizontally, as in Parquet: eight values take exactly `width` bytes, so one byte permutation unpacks
them and two pack them. The same kernel then serves the Parquet encoders. A vertical layout was rejected without being
built: it pads each array to 64 bytes, and shuffle slices can have tens of values. Widths from 57 to 63 are rounded up
to 64, because such a value can straddle nine bytes. `sort-avx2.md` has the AVX2 kernels; older targets pack with scalar code.

## Forms

| Design | Unsorted: bytes, encode ns, decode ns | Sorted by flow key |
| --- | --- | --- |
| Any tree of forms up to depth 4, if each saves 0.5 bits per value | 23.8, 21.2, 9.3 | 15.7, 16.5, 7.2 |
| **Repeat, then delta, then patched, each at most once, if it saves 2 bits** | **27.0, 8.7, 5.4** | **17.5, 8.3, 4.6** |

The first design is in the commit "Add the word codec, the multiset checksum and the segment format". I had estimated
0.05 ns per value for each pass and so expected nesting to be free. It was 1.5 ns per value in all: a patch takes a
bitmap pass, a partition pass and a profile of each child, and most columns were patched two or three times. A byte costs
under 1 ns on loopback and in the page cache, so the last 3 bytes were not worth 16 ns. On a slow network they would be.

The second design also searches all patch widths in one vector, skips the common array when it is constant, and unrolls
its loops. These changes were measured only together.

| Values per array | Bytes | Encode ns | Decode ns |
| --- | --- | --- | --- |
| 4,096 | 27.0 | 8.7 | 5.4 |
| 512 | 27.2 | 11.9 | 5.7 |
| 64 | 29.4 | 35 | 8.1 |

Choosing a form costs about 120 ns per array, which dominates below 256 values.

A patch needs the high bits that the common values share. The minimum is a poor source, since one low IPv6 word spoils
it. Three levels of bitwise majority over 27 sampled values find a 75% cluster with probability 0.99, without sorting.
Large arrays try the minimum as well.

A randomized test found that the first design could exceed its stated maximum size: a patch of width 60 looked like a
gain, but its child was rounded up to 64 bits.

## Checksums and reading

XXH3 with AVX-512 costs 0.4-0.7 ns per record. The multiset checksum took 2.0 ns when it made one pass per word over an
array of hashes, and takes 1.5 ns with eight vectors of hashes held in registers.

The reader uses `pread`, because mapped pages would count against a worker's resident memory. It reads the words that
the previous block needed in as few calls as possible, and requests readahead explicitly.

| Words accessed, from the page cache | 0 | 1 | 3 | 8 | 14 |
| --- | --- | --- | --- | --- | --- |
| ns per record: read, verify, decode | 0.9 | 1.9 | 3.1 | 6.7 | 10.2 |
