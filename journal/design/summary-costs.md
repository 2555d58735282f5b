# The costs of summaries

The statistics' first incremental night cost twice a plain one, and a clean night a third. The floor of a clean night is
one day's scan, about 2 CPU s.

## Measurements

CPU seconds of the whole cluster for the nightly batch's 380 statistics, on 30 days of 5M flows, with 4 workers of 512 MiB and
2 replicas. The days are those of `bench.repeat`, but none expired. The builds alternated, on a host with a load average of 85 to 160.

| Night | Before | After |
| --- | --- | --- |
| Plain | 64.3, 51.5, 39.2 | 59.4, 43.6, 38.6 |
| First | 160.8, 91.1, 82.8 | 75.5, 67.3, 68.2 |
| Clean | 19.4, 14.3, 13.4 | 11.4, 11.5, 11.1 |
| Corrected | 22.5, 19.0, 19.0 | 14.8, 16.2, 14.7 |
| Kept after the first, MiB | 551 | 496 |

No oracle checked these runs. In the last pair, all 380 results of the two builds were equal on each incremental night.

## Changes

The noise exceeds most single gains, so these are the affected functions' seconds in one profile before and one after.

| Change | Night | Before | After |
| --- | --- | --- | --- |
| F2 separates signs only while a summary lacks a heavy bucket. The profile also has the next change. | First | 16.4 in net tables | 8.9 |
| A small slice goes to few workers | First | 2.1 in the pilots' selection | 1.3 |
| Vectorized rescaling of a Count-Min | First | 1.0 | 0.1 |
| A pilot's selection without branches | First | 1.4 | 1.15 |
| Distinct samples at 1.5 times the needed rate, not 3 | First | 551 MiB kept | 501, with the coarser Count-Min below |
| An index of the heavy buckets, not a binary search per entry | Any | 0.6 | 0.25 |
| Kept values are added in an array, and only in the percentiles' buckets | Any | About 0.9 | About 0.3 |
| F2 also keeps the heaviest light class | Clean | 2 jobs scan old days | 1 |

**Separate signs.** A key's two entries have the same first slot, so every retraction of a hot key took the slow path, and key runs
were not summed. The gross weights were needed to learn that a bucket is complete, which the summaries' tags say too. For an incomplete
bucket, the net weights bound the gross weight from below. That is too loose for an attack with retractions, so such nights still separate signs.

**Placement.** A greedy set cover pins up to 95% of each worker's share, and the usual balancer places the rest. With 8 workers, 3 replicas
and 30 days of 8 segments, 100 random layouts needed 93 passes on average, at most 69% of the balancer's alone. The last worker ended at most 3.6% later.
My first parameters, 85% and equal weights for coverage and load, gave 109 passes.

## Rejected

A Count-Min sample six times coarser per slice ("Sample less for the summaries of distinct counts and heavy hitters") saved about 2 s of the
first night. But its wider margin made 16 or 17 heavy hitters scan old days on the clean night, instead of 14.

## The whole night

`bench.repeat --cores 16 --check-last --seed 582031` on an idle host, after the fewer files of `incremental-sort.md`. The clean nights took 0.144, 0.114 and
0.114 of the full night's CPU time, with 24, 13 and 13 jobs that scanned all old days. So a night with many such jobs missed 1/8.
One run before both changes had 0.139.

In a profile of the statistics with 17 such jobs, those scans were about a third of the samples. The shares below are read from it, and neither option is built.

| Option | Would save, of the statistics | Obstacle |
| --- | --- | --- |
| Net only the missing buckets, beside the old summary | 11%, for the hot keys | Two summaries would cover one record. |
| Filter the old days by the new keys | 18%, since hashing goes too | A third round, and the proof below |

The simulated repeat night now has these scans: 22 jobs on 29 days, which read 450 GB per machine. The sorts then end after an estimated 525 s, but the night
still after 827 s, with the components. The model charges a rescan like a plain job's scan, so it omits the shuffle of the hours that hold a time percentile.

## The worst clean night, and the first

These are the statistics of the same days, on 16 workers with 2 replicas and a moving `where` instead of expiry. The load average was 100 to 200,
and no oracle checked the runs. The night with 24 such jobs had 26.6 s in its profile, and one without any change about 5.

| Scans of old days | CPU s, less an estimate for the new day |
| --- | --- |
| Hashing | 4.0 |
| Reading and decoding, in one pass for 21 heavy hitters and another for 3 F2 jobs | 3.8 |
| Net tables | 2.6 |
| Bucket filters | 1.5 |

**Roofline.** A cipher block takes 2.5 cycles per row at two `vaesenc` per cycle, and a key has one to three. The measured 1.1 ns per row and job
is at that limit. So a job that scans 150M flows cannot get much cheaper than its 0.4 s, and only fewer such jobs, or the filter by keys above, help.

**The first night's ratio of 1.06 was too good.** Its one plain night was also the cluster's first batch, with 331 CPU s against 260 to 283 later.
Against those it is 1.24 to 1.35. `bench.repeat` now alternates three first nights with plain ones. Here the sorts took 243 s against 239, and the
statistics 134 against 70. The largest part of that difference, about 10 s, was the distinct counts' pilots, which each worker selects for each day.

| Attempt | Outcome |
| --- | --- |
| **Bound an incomplete F2 bucket to 1/128, in five unused bits of its report** | The F2 jobs that scanned old days on four nights fell from 3, 0, 0 and 1 to none, and none did on a fifth. The worst night took 21.3 and 24.5 s, against 30.3, 31.1 and 25.3. |
| **Pilots of 256 keys instead of 1,024 in incremental jobs** | On the first night, their selection fell from 4.8 to 1.8 s, and all insertions into net tables from 5.2 to 3.0. That profile also had the next change. By the formula, the samples are 13% larger. |
| Give F2's light buckets 0.75 of `epsilon` instead of 0.5, so that fewer are netted | Rejected. It saved at most 1.6 s of the first night, and a job scanned old days on two of five nights. |
| Keep the heavy hitters' buckets from 3/5 of the threshold instead of 1/3 | Rejected. Net tables took about 0.5 s less, but two nights had 16 and 17 such jobs instead of 13 and 14. |
| Hash only the selected rows if they are a quarter of a block, instead of an eighth | Rejected. Hashing kept its share of 19%, and gathering added 1%. |

I expected F2's missing error to come from the other keys of a bucket. It came from the bound: a class spans up to 25% of a weight, which is 56% of its square.
I also expected many of the heavy hitters' scans to be false alarms of the sampled sketch. But 19 of those 21 jobs had a new item, with up to 21 times the threshold.

A filter by keys was designed further. A new key lacks its old days for 29 nights, so a job with `phi` 0.001 would collect about 60 such keys. Testing
for all would cost about as much as hashing, so each night's keys need summaries of their own. The proof that no other key is heavy must also subtract
exact weights from a sampled counter, whose margin grows with the new key's weight.

After both changes, `bench.repeat --cores 16 --check-last --seed 771903` ran in tmpfs on an otherwise idle host, beside `bench.query_shares` on other cores. Each result
agreed with the full night's. A timeout ended it on the last night, so the oracle checked no incremental result. **One clean night still misses 1/8.**

| Nights | Full, CPU s | Incremental | Ratio | Jobs that scanned most records, with the 8 components |
| --- | --- | --- | --- | --- |
| First | 316, 302, 295 | 322, 337, 328 | 1.02, 1.12, 1.11 | 306 |
| Clean | 304, 279, 283 | 32.0, 37.5, 31.4 | 0.105, 0.134, 0.111 | 23, 32, 26 |
| Corrected | 283, 289 | 65.5, 64.3 | 0.231, 0.222 | 42, 41 |

## What remains

A clean night has about 4.3 s that an unchanged night has too, 2 s for the new day, and 5 s for scans of old days.

- 14 of 100 heavy hitters scan old days. All are weighted, and one huge flow can make any key heavy. Its exact weight needs the old days, so
  keeping more near-candidates does not help. In one run, 9 of 15 such keys included `src_addr`, where a filter on the new keys could skip most blocks.
  That needs summaries by key, and a proof that no other key of the bucket is heavy. It is not built.
- An F2 job can still scan old days. If the row's own estimate misses `epsilon`, the job needs the exact split, and so every heavy bucket of every day.
- The unchanged night has no function above 0.3 s. It reads 500 MiB of summaries; sums of several days are not built.
- Starting a pass's pilot at the previous pass's threshold is not tried. The summary would then depend on another day.
