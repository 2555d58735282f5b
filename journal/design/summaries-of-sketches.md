# Summaries of F2, distinct counts and heavy hitters

A result must not depend on what was kept. Times are CPU seconds of single runs on a loaded host, for the nightly
batch's jobs of one kind on 8 days of 5M flows.

## F2

| Design | Plain | First night | Next night | Kept, MB |
| --- | --- | --- | --- | --- |
| Wide rows that agree, for every job (eea4ed8) | 6.3 | 67.3 | 8.3 | 341 |
| The split row, certified by partial netting | 7.4 | 12.9 | 3.6 | 63 |

The second row also has the cheaper files of `summaries.md`.

Wide rows never need an old day. I estimated 450 ns per flow more for them, and measured 1,500: the rows of 70 jobs take
over 200 MB per thread, so nearly every update missed the cache. They remain for datasets of up to 2^22 records, where
a few more days move the usual plan between netting, splitting and wide rows, and each such change is a miss.

The usual split needs the exact F2 of each heavy bucket, so every attack or huge flow would scan all days. The
incremental job reports the row's own linear estimate instead, and uses the netting only to certify it. A certificate
from some records implies the one from all, so the result is the same. It needs each bucket's netted gross weight. The
sum of the entries' magnitudes would miss the retractions that cancelled, 5% of a hot key, so retractions get
entries of their own. `summary-costs.md` limits that to the nights that need it.

Four of 70 jobs still scanned old days on the next night with 8 days, and none with 20.

## Distinct counts

The smallest hashes in one round would make every thread send a whole sample. So the plan keeps its pilot, and the
reducer cuts all summaries at the rate that tonight's pilot chooses. The estimator is then the usual one.

A sample that suffices for its day alone took 17 MB per day. Limiting its rate to three times the needed one left 9 MB,
with 20 days. The factor is now 1.5.

## Heavy hitters

Keeping only the keys above a share of each day cannot give a candidate's exact weight on the days where it was light.
Keeping whole buckets can, zeros included. One row would pass about 1% of all keys, so incremental jobs have two.

A new heavy key needs a scan of its job's columns. With heavy-tailed weights that is no rare event: 29 of 100 jobs
had one on the next night with 8 days, and 16 with 20. A filter on the new keys would let ordered segments skip blocks;
that is not built.
