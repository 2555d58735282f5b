# Congested links can abort a recomputation

**Found by** lead developer (a model), with the script of H6. It kills one of four workers, and sends all traffic between workers
through one queue of 200 kbit/s for 75 s. In some runs the job aborts with
"no progress for stall_timeout_seconds=60: worker-2 cannot reach worker-0".

## Cause

The queueing delay far exceeds the fetch timeout, so the congestion acts as a full partition.

1. The readers of the lost part request several sources each. Within seconds the queue holds 0.8 to 1.8 MB (`tc -s class show`,
   nine runs), which is 34 to 73 s of traffic. Every later packet waits behind that.
2. The fetches and the link probes time out after 4 s. The readers close their connections, so the queued responses are useless.
3. At 6 s the leader isolates two of the three remaining workers, and the readers move to the third.
4. Their fetches time out too. The leader repeats the unreachable scans on the isolated workers, and records a failure every 5.5 to
   6 s, from 11 or 12 s on. All 1,932 fetch failures of ten runs were "no answer within timeout", before a response had begun.
5. `RetryPolicy::record_failed_attempt` aborts at the first failure that is more than 60 s after the first of the series.

So the script fails only if a failure falls between about 71.6 s and the end of the congestion at 75 s. The eleventh failure usually
comes just before that interval, and the twelfth would come just after it.

| Version | Aborted | First failure | Last failure of the aborted runs |
| --- | --- | --- | --- |
| `f8c3791`, first ten runs | 0 of 10 | 10.9 to 12.1 s | |
| `f8c3791`, next ten runs | 4 of 10 | 11.1 to 11.7 s | 71.6, 71.7, 74.8, 75.1 s |
| 0.3.1 | 1 of 10 | 11.3 to 12.1 s | 74.8 s |

Earlier counts were about half for 0.4, and 2 of 10 for 0.3.1. Both versions have the same cycle, and the queue of 0.3.1 peaks at 1.2 to
1.6 MB. No regression was found, but these samples cannot exclude a different rate, and no bisection was done.

## Wrong guesses

- The [exporter's timer](export-fails-during-recomputation.md), which H6 reported, is not involved.
- "The job still advances, and the series of failures ignores that." The readers receive no remote input during the series. Only the
  repeated scans advance, and counting them would [retry forever under a partition](partition-retries-forever.md).

## Options

The measured runs had 180 s of congestion and `stall_timeout_seconds=600`.

| Option | Result |
| --- | --- |
| Only the longer stall timeout | 5 of 5 succeed after 89 to 159 s, still at 200 kbit/s. The job resumes once the queue has drained. |
| Also a fetch timeout of 120 s | 5 of 5 succeed after 117 to 162 s, without a failed fetch. The probes still isolate two workers. Rejected: a fetch over a link that drops packets would take 120 s to fail. |
| Double the fetch timeout after each failure | Not built. Five failures would take over two minutes, so it mostly lengthens the stall timeout under real partitions too. |
| Limit the requested bytes by the measured bandwidth | Chosen; see below. |

## Fix

1. `FetchWindow` limits each response to what the network delivered in 0.5 s, and restarts at 4 KiB after a pause. The measurement
   excludes the producer's service time and the time in the reader's socket, so slow disks and CPUs do not shrink it.
2. `FetchWatchdog` keeps a silent connection until a new one to the same producer is accepted or refused. A queue cannot be overtaken,
   while the kernel of a paused producer accepts at once. Under a partition the fetch is still reported after 4 s.
3. A survey that would isolate half of the workers is discarded if a delayed link has delivered packets within the last minute.

| Built | H6 with 240 s of congestion and the default stall timeout |
| --- | --- |
| 2 and 3 | 1 of 3 succeeds, after 221 s. The others abort with "a running task does not advance". |
| All, and a survey that sees deliveries also restarts the stall timeout | 4 of 4 succeed, after 173 to 210 s, still at 200 kbit/s. |

**Wrong guess.** "Judging by progress suffices." With 2 and 3 alone, the original script passed 4 of 4 runs, but only because its
congestion ends after 75 s. A small sort over the same link moved 0.44 MB of finished input in 69 s, of a possible 1.7. The likely cause
is that TCP retransmits whatever waits in a long queue.

**Cost.** After half a second without fetches, a worker's first requests take up to three more round trips. A reader in the middle of
a response from a machine that has lost power now waits for its replacement, instead of 4 s.

**Tests.** `test_slow_links.py`, `fetch_window_test.cpp` and `link_monitor_test.cpp`.
