# A compact encoding for stored blocks

## Problem

[Ordered segments](ordered-segments.md) took 21.96 bytes per flow, of which the value filters, the sample and the directories were 1.9. The target is 18.
The [word codec](word-codec.md) is tuned for the shuffle, which encodes each row five times a night. A stored row is encoded once, and read on 30 nights.

## Options

Bytes per flow, calculated for blocks of 4,096 rows from one sorted run of 400,000 benchmark flows. A *split* is a bitmap that separates two classes of widths.

| | One split | Two | Three |
| --- | --- | --- | --- |
| Splits, differences and runs | 19.2 | 18.5 | 18.2 |
| With references to earlier rows | 17.4 | 16.9 | 16.6 |
| With a sorted dictionary of all values | 17.9 | 16.9 | 16.6 |
| **With a dictionary of the repeated values, by frequency** | 16.9 | 16.5 | **16.3** |
| The same, without the bits that are constant in a block | 16.9 | 16.4 | 16.2 |

A dictionary per frame is smaller still, but every key window would have to read or cache it. An entropy coder takes several times the whole decoder's time.
I had expected dictionaries to matter only for addresses. Ports, protocols and flags give a third of their gain.

## Result

`CompactEncoder` has seven methods. It tries them all on every 32nd block of a column, or when the size changes by a quarter, and otherwise repeats the winner.
It counts values in a table without probing or clearing: the last value of a slot owns it, and the losers count as unique.

One core with AVX-512, on the same run in cache; the best of seven passes.

| | Bytes per flow | Encode ns | Decode ns |
| --- | --- | --- | --- |
| `encode_words` | 20.14 | 6.0-7.2 | 2.7-2.9 |
| Splits and the dictionary by frequency | 16.70 | 36 | 6.4 |
| **Also runs without differences, and a sorted dictionary** | **16.34** | **40** | **5.4** |

The two decode times differ by noise. So decoding takes about 3 ns longer, twice its former time. The sorted dictionary wins only for the high words
of IPv6 destinations, and its sort takes 8 of the 40 ns.

The shuffle keeps `encode_words`: 34 more ns for each of 4.8 rows would be 7% of the batch's CPU time, and its slices are too short for most of the gain. That was not measured.

The value filters first had 8 bits for every word of both addresses. Now a destination's low word has 10, the words with a scope of a piece have 6, and
a source's high word has none. With 8.7 bits instead of 10, a flow took 17.80 bytes and a destination's lookup read 1.9%.
