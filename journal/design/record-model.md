# One data type: order-preserving 64-bit words

**Problem.** Twelve column types meet the codec, filters, key hashing, sorting, percentiles and min/max skipping. Typed kernels
would mean each piece of logic in five widths plus two byte-string forms.

**Options.**

| Option | For | Against |
| --- | --- | --- |
| Native-width columns, templated kernels | 71 bytes per decoded flow; 64 one-byte comparisons per vector | Seven copies of every kernel |
| Big-endian rows compared with `memcmp` | One sort kernel | Statistics touch 2-5 of 12 columns, and would decode all |
| Every value as 64-bit words whose order is the value's order | One kernel each; an address is two words and a string several | 112 bytes per decoded flow; 8 comparisons per vector |

Only the third was built. The choice rested on arithmetic: a block of 4,096 flows is 448 KiB and stays in L2, and the
statistics' budget of 900 core-ns per record leaves room for 200 filters at a fraction of a nanosecond each. The width costs
nothing on disk or on the wire, because the codec packs each word by its actual range (`word-codec.md`).

Blocks decode a word on first access. Jobs therefore never declare their columns, and a filter that a block's bounds decide
reads nothing.
