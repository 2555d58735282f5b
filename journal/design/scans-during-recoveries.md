# Scans that run while readers wait

**Problem.** Faults made the simulated night 1.27-1.33 times as long. All times are estimates. Alone, seed 2's 24 crashes and pauses added 0.31 hours,
its six slow links 0.17, a slow disk 0.03, and slow CPUs and the leader nothing. Traces showed that a fault is nearly free while a long scan runs, and otherwise idles
the cluster for about 100 s. Each scan started as early as possible, so half of the night had none.

## Design

A plan that has lost work defers its next scan. That runs while a source is missing, and gives its unclaimed units back afterwards. It runs to its end once
the shuffle's remaining share is half of its own. Each stop leaves a further output per worker. The model now charges their disk operations, but not their requests' CPU time.

## Results

| Before the key windows; 2.30 hours without faults | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 2.91 | 3.07 | 3.03 |
| All changes but the deferral | | 2.99 | |
| All changes | 2.73 | 2.74 | 2.83 |
| Also four copies (`fourth-copy.md`) | 2.56 | 2.59 | 2.71 |
| The same, but readers lend scans no part memory | 2.56 | 2.58 | 2.73 |
| The same, but copysets are not divided equally | 2.55 | 2.55 | 2.72 |
| Likewise, and a scan is due at 0.3 instead of 0.5 | 2.59 | 2.59 | 2.68 |

| With the key windows; 1.89 hours without faults | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Four copies | 2.14 | 2.12 | 2.26 |
| Three copies | 2.18 | 2.30 | 2.37 |

**Wrong guesses.** An equal division of each copyset should have shortened a recovery's tail by a fifth. It is in commit 55a8c828, and was removed.
Lending gains no measurable time either. It was kept for plans whose scan does not otherwise fit beside its readers.

**The target of 2 hours is missed.** The last shuffle on disk has no scan left to run, and a lost source stops the key windows for about half a minute.

## Slow workers in key windows

The timelines showed windows of 20 s instead of 5 for as long as one machine had a slow CPU. Its speed was probably measured near the threshold of a quarter, and it was tried again after 10 s.
A worker that delays two windows is now slow below half of the median speed, and is avoided as long as a slow link.

The five sorts by `src_addr` on 200 simulated machines take 2,325 s before and after. With four slow CPUs of 300 s each, they took 2,635 s, and now take 2,420.
Four crashes give 2,430. No real run or test has exercised the rule, which needs over 100 workers.

## The paced benchmark

Simulated means of eight seeds, which differ by up to 60 s. Without faults it takes 262 s.

| Version | Seconds |
| --- | --- |
| Before | 391 |
| All changes | 356 |
| Outputs do not wait for suspects that usually return | 377 |
| Recoveries ignore which readers they cancel | 373 |
| A slow link is tried again after 2 minutes | 366 |

Not kept: a tenth of the grace period for running readers, and counting other stages' recoveries as load. Neither gained. A task takes a tenth of this
batch, so one fault among the last tasks uses most of the allowed 15%. **That target is missed too.**

200 real workers ran once without and once with 313 faults, side by side on a host that stayed 82% idle. Every answer was checked.

| | Measured, s | Disks busy, s | Simulated, s |
| --- | --- | --- | --- |
| Without faults | 439 | 223 | 267 |
| With faults | 589 | 264 | 348 |
| Ratio | 1.34 | | 1.30 |

**The model's times are 39-41% too low**, against a goal of 15%, and the cause was not found. The run without faults started 32 backups and called a worker slow 22 times.
