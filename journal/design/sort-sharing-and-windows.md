# Sorts that share an order, and key windows

## Sharing

Sorts with one key differ only in their filters, so one shuffle can serve them all. The reducer must then know which sorts select a row.
These options were weighed on their bytes and passes; only the second was built.

| option | cost |
| --- | --- |
| The scan adds a word with one bit per sort | A bit per sort and row on the wire. The word must follow the sign for the order, but precede it for `net`. |
| The reducer evaluates the filters again on sorted blocks | Nothing on the wire if all columns are output. Otherwise the filters' columns travel too. |

With all columns, the three flow-key sorts of the nightly batch send 496 MB for 24M flows, against 568 MB apart. With two output
columns and four filters on three others, the shared shuffle is 1.33 times that of one unfiltered sort. The scan still computes each
sort's count and checksum from its own evaluation of the filter, so the verification covers the second one.

Only the sample shows whether a filter is so selective that its sort would get mostly empty parts. Every sort is therefore sampled both
alone and with its family, and one with under 2,048 rows per shared part runs alone.

## Key windows

A window's files may take 45% of the free space, by the largest row size in the sample. The rest is for an earlier window whose parts
were lost with an exporter's disk, which the scheduler scans again one at a time. So a quarter of the shuffle's size gives 9 to 14
windows, not 4 or 5, and windows do not overlap each other. Both cost scans, and were accepted because the alternative is a full disk.

Only the first window computes the input's totals. A row's tie-breaking position depends on its segment and row alone, so every window
assigns it to the same range. Under `net`, the copies of a frequent record fall into the range after the ones that output them, which
can lie in the next window; a scan therefore also classifies into that range, and sends only the counts.

## Windows on data of ten times the memory

One run of commit 6331a40: 55M flows (1.40 GB stored) on 4 workers of 32 MiB, each on its own tmpfs with 72 MB free, which is a quarter of the
1.14 GB shuffle. After 400 MB had been exported, one exporter was killed and its directory deleted. The sort used 16 windows and 2
rounds of a budget of 2, repeated 8% of its bytes, and matched the oracle. Sixteen windows are the limit, so these workers had little margin.
