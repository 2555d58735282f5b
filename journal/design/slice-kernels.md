# Further attempts on the kernels of a sort's slices

After the scans were shared, the nightly batch's profile was flat: `unpack_rows` took 4.5% of the servers' CPU time,
`find_ranges` 3.8%, the word codec about 7% and `list_set_bits` 0.7%, or 2.0% on another machine. These attempts were timed
in microbenchmarks on 4M flows, on a busy AMD EPYC virtual machine whose timings varied by 30%.

| Attempt | Before | After | Outcome |
| --- | --- | --- | --- |
| Reuse the previous slice's form for up to 15 slices of 350 rows, while the size stays within an eighth | 11-15 ns and 21.4-26.7 bytes per row | 7-9 ns and 22.3-35.4 bytes | Not kept. A shuffled byte costs up to 10 ns of CPU time on real machines, and one poor choice from a sample is repeated 15 times. |
| Spread the prefetches of `unpack_rows` over its arithmetic, instead of issuing 64 in a burst | 6-14 ns per row, median 8.5 | 9-15, median 13 | Not kept. I had expected the burst to stall on the fill buffers. |
| Copy into an export's write buffer with non-temporal stores | 11-16 ns per row | 11-14 | Not kept: within the noise. |
| On AVX2, list two or four bits of each group of a sparse bitmap without a branch (850af61) | 430-540 ns per block at a density of 1% | 175-250 | Removed. It lost 15-50% at 0.2%, and counting the bits first cost denser bitmaps up to 30%. |
