# Incremental ranks, percentiles and totals

## Problem

A percentile is not a sum, and today's bucket boundaries come from a sample of the whole snapshot, which changes every night.

## Options

| Option | Assessment |
| --- | --- |
| The net count of every value | Chosen for narrow columns and small datasets. For addresses or times it is as large as the column. |
| A fixed logarithmic grid | Its counts never become outdated, but all IPv4 addresses share a few buckets, and so do all times. Not built. |
| A new sample every night | Its boundaries never match the kept ones. Not built. |
| **Keep the sampled layout, and replace it when an answer leaves it** | Chosen |
| **Count the time column by hour** | Chosen. A moving window moves these answers by a day each night, so every kept bracket would miss. |

## The rounds

A *pass* counts the buckets, nets and keeps the spooled values of each slice, adds the summaries, and selects, all in one round.

| Night | Rounds |
| --- | --- |
| Nothing is kept | sample, pass |
| The answers are in the kept brackets | pass |
| One is not | pass, sample, pass |
| The first night's sample misses | sample, pass, pass |

The first pass's exact counts name the buckets that can hold an answer, and the second pass spools those whatever the new sample says. So no fourth
round is possible. A counted bucket has at most 1/16 of the records, which bounds that shuffle. A kept bracket is wider by 1% of the records
on each side of the median. With `rounds: 2` the pass after the sample would have to spool and keep the whole column, so such a job keeps nothing.

## Totals

A summary holds the rows that the first round's tasks add up, partitioned by the key's hash, so a later night may have another task count.
A task that writes a part cannot read summaries: its part may be exported before the plan learns that a summary was lost, and a range
partition would need every hashed one. Such a job has a round `summaries` first. A task that is computed again after its round has closed
can also find a summary lost, and the plan never sees that report. It then marks its output, and the reader's failure makes the leader plan the job again, at no cost to its
budget. Repeating the rounds within the plan would not withdraw the parts that are already exported. A repair plans such a job again too: it
always aborted, since the choice of summaries is among the parameters that it must reproduce.

A sum's limbs followed the dataset's record count, so every doubling would have been a miss. Incremental jobs have limbs of 32, 24 or 16 bits.

## Wrong guesses

- That sorting the kept values would dominate. At 60M flows, half of the first night's 25 CPU s, against 6 for a plain night, was the kernel's
  creation of one file for each summary and partition.
- That the snapshot's sequence orders summaries. Two passes of one night have the same one, so the next night adopted the layout that had missed.
