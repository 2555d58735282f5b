# Summaries: keeping what a day contributes

A night redid 30 days to add one. The statistics of 30 days cost 8 times those of the new day. The goal was 1/8 of a
full night's CPU time, and 1.25 times for the first night. `summaries-of-sketches.md` has the estimators.

## What a summary covers

| Option | Verdict |
| --- | --- |
| One summary per segment group | Not built. A sketch of 2 million counters exceeds a group at test sizes, and each merge of groups is a miss. |
| One per day, named by the digest of its groups | Not built. A compaction or a late ingest changes the digest. |
| One per day, named by a content checksum per segment and day | Not built. It changes the ingest, the rewrites and the member lists, and old segments lack it. |
| **Cells: days × ingest sequences** | Chosen. Segments already say which ingest each row came from, for undo. The catalog only gains a log of removals. |

The log is derived in `Dataset::replace_groups` from the record counts, so a new kind of deletion is logged without
knowing of summaries. `dataset delete` and `--replace` were written at the same time, and needed no code for it.

## One scan with slices

A scan per day was the first idea. But a batch may have only 16 scan outputs waiting at the least memory cap, and adding
days in a further round breaks `rounds: 1`. So a scan unit is a pair of a group range and a slice, and a worker makes one
pass per slice, with a new consumer. No consumer changed. A segment that spans n days is read n times.

Each pass builds and drains every table. Late rows in 29 days would pay that 29 times, so a large batch puts them into one
slice. That summary is lost when the window passes its first day, which costs a scan of the late rows only.

## Holders

With 4% of 1,000 workers down, summaries that stayed on their reducers would lose a part of every day. All summaries of
a slice therefore share two or three holders. The index is in etcd: asking the workers would wait for paused ones, and
their reports would be missing just after a failover.

The first version (f50a817) had a file and a request per summary, partition and holder. I had estimated 2% for that. On
ext4, creating 14,000 files took half of the first night of 120 ranks and percentiles: 25 CPU s against 6 for a plain
one, at 60M flows. With one file per set, batched writes and prefetched reads, it was 5.4 against 3.4, at 40M flows.

## Measurements

CPU seconds of the whole cluster for the nightly batch's 380 statistics, on 8 workers of 512 MiB, with 5M flows per day.
Each is one run on a host with a load average of 60 to 130, where equal work varied by up to 45%. The answers of these runs
were not checked; those of `bench.repeat` are.

| 20 days | Plain | First night | Next night | Unchanged night | Kept, MB |
| --- | --- | --- | --- | --- | --- |
| All | 37.9 | 81.1 | 12.2 | 3.8 | 399 |
| F2 | 15.0 | 26.3 | 2.8 | | 168 |
| Distinct | 14.7 | 27.3 | 2.9 | | 177 |
| Heavy hitters | 13.5 | 21.8 | 5.5 | | 43 |

**The statistics alone miss both goals at this size.** The first night's excess has no single cause: more netted keys (a
third), the kernel's work for five times the shuffle bytes (a fifth), the pilots' warm-up and the tables' draining in each
pass, and denser Count-Min samples. Most of it is per day and thread, so I expect it to vanish at 1e12 flows per day,
but have not measured that. In the next night, 16 heavy hitters scanned old days, because single huge flows had become heavy.

`summary-costs.md` has the later reductions of both nights.

`bench.night --variants repeat` estimates 0.23 h on 1,000 machines, with each of three fault seeds. It models one day's
flows and all links, without the summaries' reads or any scan of old days.
