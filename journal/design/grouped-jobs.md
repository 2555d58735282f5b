# Grouped jobs

## Problem

Totals for 5,000 customers needed 20,000 filtered jobs, and top N per customer could not be asked. Grouped jobs must be exact,
net of retractions, within 3 rounds and the memory cap for any number of groups, also with half of the records in one group.

## Design

Every stage moves rows of key words and additive values. The scan adds equal keys in a hash table of about 64k rows, which is also
its partition buffer. A round's task passes its partition through `ExternalSorter`, and so spills without code of its own.

| Job with many keys | Rounds |
| --- | --- |
| Exported totals | sample, groups |
| Percentiles | sample, pieces if a group is too large for one task, groups |
| Inline limit | top, then groups if the reports would exceed the leader's limit |
| `limit_per` | sample, top, groups |
| Inline limit with `distinct` | distinct, top, then groups under the same condition |
| Exported totals with `distinct` | sample, distinct, groups |

- **Limbs instead of 128-bit sums.** A column is summed in ranges of `63 - bit_width(record_count)` bits. No value can overflow,
  every kernel adds plain words, and with the dataset's bounds a flow's `bytes` usually needs one word.
- **Label indexes instead of labels.** Labels are sorted when a table is parsed, so a lookup is one word that orders as its label.
  Only the task that writes a part expands it to 33 words.
- **The sample counts distinct keys**, not records, since a frequent key is one row after the scan.
- **`partition_by`** prepends its terms to the sort's key, so the exporter has one file open per part.

## Measurements

`bench.grouped`'s data with 12M flows and 20,000 prefixes of 5,000 customers, on 4 workers of one thread. The machine (AMD EPYC,
32 logical cores) had a load average of 50 to 90, so the figures are CPU seconds of the workers and the client, and are noisy.
They are the range of three runs, and of two for DuckDB with 4 threads on its own storage.

| Job | Buckets (6331a40) | B-tree and row prefetch | DuckDB |
| --- | --- | --- | --- |
| usage | 1.57-1.92 | 0.77-0.91 | 1.77-2.31 |
| scanners | 2.68-3.96 | 2.29-2.35 | 3.20-3.83 |
| talkers | 3.30-3.46 | 1.91-2.17 | 6.14-6.20 |
| billing | 1.68-1.93 | 0.69-0.90 | 2.17-2.36 |
| The four together | 12.4-13.5 | 5.6-6.0 | 13.3-14.7 (sum) |

The two changes were measured together. `scanners` has no lookup, so its row shows the prefetch alone.

The first lookup divided the address range into equal buckets and searched within one. The guess was that most buckets would be
empty. Prefixes are clustered, and traffic goes to the clusters, so a lookup was a binary search of unpredictable length, and took
41% of the batch. A B-tree with one cache line per node, which a whole block descends level by level, takes 16% of less than half
the time.

The remaining profile: sorting in the rounds about 26%, the hash tables and their flushes 20%, lookups 16%, and adding sorted rows
5%. The batch takes about 480 ns per record here, against roughly 100 ns for four cached probes, one lookup and one cache miss per
shuffled row. Not tried: one lookup for all the jobs of a shared scan (at most 10%), and a hash table instead of the sort in the
`distinct` and `top` rounds, whose order is not needed (at most 26%).

One run of `bench.grouped` with all five jobs, under the same conditions, took 5.3 s of wall time against DuckDB's 14.0 s.

## Wrong guesses

- `distinct` with `limit_per` planned 4 rounds. It now omits `top`.
- A table of 1.5M distinct labels spent half of its 7 s of parsing in `std::unordered_map`. Sorting the labels replaced it.
- The leader loaded an ended batch from etcd for every request. With a 49 MB table that outlasted the client's timeout, and every
  retry started again. A large batch now stays cached for a minute.

## Known limit

With `rounds: 2`, one task receives all distinct values of a percentiles group. [Splitting it](../bugs/skewed-jobs-load-one-worker.md) takes a third round.
