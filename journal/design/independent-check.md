# The independent check

These are three model-written reviews, each by a model that had written none of the engine. They used their own client,
reference model and data (`tests/independent/`), and only the public commands. `docs/reference/guarantees.md` has the promises.
These reviews are of version 0.1.0; [a later one](independent-check-redesign.md) covers the redesign.

## The first review

Everything ran on one host, at a load average of 100 to 1,300 on 16 cores, with the clusters in tmpfs.

| Check | Size | Outcome |
| --- | --- | --- |
| Random jobs against the definitions: every column type, extreme values, NaN, unmatched retractions, random filters, budgets 1 to 3. Each batch ran on 2 workers of 32 MiB, and in reverse order on 5 three-thread workers with another ingest order. | 4,296 jobs on 0 to 140,000 records; one manifest had 3,500 | No difference |
| The same jobs compared between two clusters only, with 10% and 99.9% retracted | 126 jobs on 1.3 and 1.2 million records | Identical; `VmHWM` at most 25 of 32 MiB |
| 400,000 keys with all but 0 to 40,000 retracted, weights of 2^64 - 1, against closed forms | 180 jobs | All right |
| Concurrent ingest, undo, expiry, compaction, streamed and stored batches, while two workers, all but one worker, both leaders, two etcd members or every process were killed, or processes were paused, cut off, wiped or rolled back | 6 schedules, 79 faults, 491 ingests, 276 dataset changes, 313 batches | Every snapshot, sort and component count was right, as were the other statistics of the 4 or 5 batches checked per schedule. One needless abort (finding 2). |
| Most or all workers down at submission; all copies wiped | 3 scenarios | The job waits 60 s and names the segment (or says that no worker is up), or succeeds when the workers return |
| etcd lost or rolled back, with 1 and 3 members, then `cluster recover` | 8 scenarios | Findings 1 and 3, and the limits below |
| Flags, exit statuses, bad manifests, odd paths, a moved cluster directory | About 130 commands | Findings 4 and 5 |
| Spark reading an export with every type | 30,000 records | Equal to the input |

**Traffic.** nftables counted the IP bytes between workers for 17 single jobs on 2 million flows or 1 million links. Where
a job reported over 100 KB of `network_bytes`, the packets were 1.001 to 1.021 times that. Smaller jobs differed by at
most 2.4 KB. Workers sent the leader at most 61 KB per job, heartbeats included, so no job data bypasses the exchange.
The number of rounds was compared only with `round_details`, not with the packets' timing.

### Findings

Each of 1 to 5 has a regression test.

1. **A rolled-back etcd was served while the workers that knew of a later batch were down.** A sort returned 2,000 of
   22,000 acknowledged records, and a batch acknowledged in that state was given up by `cluster recover`. The docs called
   this a limit. With the default single etcd member it takes only one old disk and two stopped workers.
   - Rejected: wait for all machines but one after each etcd restart. That is complete, but two dead workers would then
     keep a healthy cluster from restarting.
   - Chosen: the leader overwrites 72 bytes in its own directory before each acknowledgement, and checks them when it
     starts. This needs no fsync and costs no availability.
2. **A stored sort with one machine up aborted after 0.2 s**, blaming its round budget. Its parts could not be replicated,
   and each retry was charged. It now waits for a second machine, and waits one heartbeat timeout after a failed write.
3. **When etcd refused to start, clients waited 60 s and said "this coordinator is not the leader".** They now report the
   member's reason, after 5 s if it is the only member. An existing test depended on which of two detectors won a race.
4. **Usage errors printed no JSON document under `--json`.**
5. **A manifest could not hold the text `${`**, for example in a filter's literal. `$${` now escapes it.
6. **No page defined the schema file, the types, the limit on N or the built-in schemas.** `docs/reference/input.md` now does.

A wrong guess: the first regression test for finding 1 passed on the unfixed build. Its two workers had run for a moment
after the backup, which is enough to learn of a later change. They now stay down from the backup on.

### Limits that remained

[catalog-rollback](catalog-rollback.md) removed the first two.

- The rollback of finding 1 still goes unnoticed if another coordinator leads, or if the coordinator's directory is old too.
- `cluster recover` proceeds without one worker. With etcd and the coordinator wiped, one of two workers rolled back and
  the other down, it restored the older catalog without `--force`, and reported nothing when that worker returned.
- Not checked here: real machines, TLS, more than 9 workers, and a power loss that drops unsynced writes.

### After the fixes

Seeds 1 to 6 of `tests/test_independent.py` passed. On `dd4287d`, so did the 98 cluster tests and 27 unit tests that
`docs/reference/guarantees.md` names, and one more schedule of 13 faults, 85 ingests and 49 batches.

## The second review

It read the changes after `d9bae41`, and replaced the first review's schedule by one on deployments: mutual TLS, six layouts
of 2 to 7 machines, 0 to 2 workers on each, and 1 or 3 etcd members. Machines are killed, paused, cut off, wiped, rolled back to
copies taken while running, added and decommissioned; the cluster restarts without one; and the catalog is lost and recovered
without `--force`. Only calls that overlap a loss of the catalog may fail. A second batch, on large constant datasets, keeps
shuffles in flight. Its exports are compared with Arrow's sort, and its statistics only with its own first, fault-free run. The
checker reported each of six errors that were planted in a recorded history.

### Findings

The reviewing model wrote these fixes itself, and the third review read them. Each has a regression test.

| | Found by | Fault | Fix |
| --- | --- | --- | --- |
| 1 | reading | **Stale snapshot.** One of two machines was rolled back, with etcd, the coordinator and a worker. The other was healthy, but had not reported yet, and counted as the recorder that may be missing. | `dae0cfa`: wait 5 s for every recorder |
| 2 | reading | **Stale snapshot** after a rollback to before most workers joined: "half of the workers" counted only the old members. | `dae0cfa`: count the configured ones |
| 3 | reading, schedule | After decommissioning two workers, `cluster recover` demanded `--force`. A rollback made them members again. | `dae0cfa` |
| 4 | reading | Workers ignored a recovered leader whose epoch was below one that they had seen, as after a clock error. | `dae0cfa` |
| 5 | reading | `cluster decommission` did not wait for the commit records, as documented. | `dae0cfa` |
| 6 | schedule | **A leader that had detected a rollback exited** when it resumed a batch, committed a stored sort or expired stored output. With an old backup that happened at every start, so recovery was impossible. | `6ab6d4b` |
| 7 | machines | **Setting a clock back stalled a worker's storage tasks** by as long. An expiry failed after 60 s, and ingests waited for it. `/proc` showed a thread in a futex on the real-time clock with 2,590 s to go: conda-forge's libstdc++ converts steady deadlines to wall time. | `c6d1921` |
| 8 | reading | Upload IDs that are ahead of the clock count up, so after a loss of etcd new segments took the IDs of orphans. | `61b15f8` |

A wrong guess: that 8 caused the stall of 7. It is real, but was seen only in its test. Earlier runs with skewed clocks missed 7,
probably because a power loss followed the step, and restarted every process.

### On one host

The load average was 8 to 100 on 16 cores. Half of the schedules forced the prefetched shuffle and write pacing.

| Source | Check | Outcome |
| --- | --- | --- |
| `729ba41` and `1b0dcac` | 3,150 random jobs on 200,000 to 950,000 records, batched and alone, against a build from before the new kernels | No difference |
| `4893a5c` | Seeds 3 to 7 of the random jobs; 12 schedules with 144 faults, 2,489 ingest calls and 8,022 jobs, of which 703 had retries | All right; no abort |
| `66fb781` | 6 schedules with 72 faults and 3,879 jobs | All right; no abort. See below. |
| `c6d1921` without the 4 lines of `faaad64` | The 184 cluster tests that `docs/reference/guarantees.md` names; 6 schedules with 72 faults and 3,531 jobs | All passed; no abort |

One schedule on `66fb781` failed a check of the logs that was too broad: a scan found a copy missing one second after a disk
was replaced, presumably a surplus one that had just been deleted, and moved to another. The check now allows missing files, but
no damaged ones. Two early schedules failed because `cluster up` reports a rollback with status 1, which the harness now accepts.

### On machines

Nine virtual machines of 4 cores ran the package with mutual TLS: 10 workers of 1 GiB, and 3 coordinators and etcd members
beside the first three. The clients ran on a tenth. A power loss drops unsynced writes.

| Source | Faults | Acknowledged ingests | Jobs | Outcome |
| --- | --- | --- | --- | --- |
| `4893a5c` with the fix of `4bb3f21` | 425 s: power loss on 1, 2, 3, 4 and all machines; four partitions, one of them one-way; pauses; two machines wiped and one rolled back; 3% and 10% packet loss; clocks off by up to an hour; etcd rolled back, then wiped; a cold start without one control machine | 1,350 | 4,251 | All right. Ingests stalled from a recovery until the next power loss, which fits finding 7. |
| `66fb781` | 205 s of the same kinds | 611 | 2,139 | All right. Finding 7. One abort. |
| `c6d1921` without `faaad64` | 82 s: power loss on 1, 2 and all; five clock steps of up to two hours; a partition; 10% loss; etcd rolled back | 337 | 1,269 | All right. The longest call took 9.8 s, during the recovery. |

No acknowledged batch was lost. Apart from finding 7, calls failed only while the catalog was lost. The abort was within the rules:
a power loss on all machines made a three-round components job repeat 45.8 MB of its 45.1 MB shuffle. The cold start without a
control machine served after 17 s, of which the etcd supervisors wait 10 and the leader 5. A Parquet and a CSV export were intact after a
power loss on the client, which lost an unsynced file beside them.

**Traffic**, on `66fb781`. Six workers' machines counted all bytes that they sent, every 10 ms, with 300 ms of round trip to the leader so
that rounds separate. Eight single jobs ran on 12M flows or 3M links.

| Job | Rounds reported | Bursts seen | Reported bytes | Sent bytes |
| --- | --- | --- | --- | --- |
| sort | 2 | 2 | 209.6 MB | 210.6 MB |
| components, two plans | 3, 3 | 3, 3 | 77.4, 77.0 MB | 78.6, 78.6 MB |
| f2 | 2 | 2 | 1,838 KB | 1,877 KB |
| distinct | 2 | 2 | 917 KB | 939 KB |
| heavy hitters | 2 | 1 | 257 KB | 294 KB |
| percentiles | 3 | 2 | 178 KB | 203 KB |
| ranks | 1 | 0 | 0.6 KB | 8.9 KB |

A burst needs 15 KB in 20 ms. The three rounds without one reported under 10 KB each.

### Changes to existing tests

| Test | Judgement |
| --- | --- |
| `rollback_is_detected_while_the_workers_with_later_batches_are_down` | The new set-up is needed, but the new message for a waiting leader also satisfied the assertion. It now requires the detector's own message. |
| `RpcTest.HoldsLongPollsAndReportsDisconnects` | As strict: it checks 400 before the connections close, and the new contract's 1,000 after. |
| `nights_with_faults_keep_results_right_and_resources_flat` | It shortens `orphan_grace_seconds`. The old wait for zero orphans contradicted the documented 600 s, and no assertion changed. |
| `slow_worker_gets_a_smaller_share_of_the_next_sort` | As strict: with its new key, equal shares gave 49% and 51%, which fail, and weighted ones 37% and 40%. |
| `PagePoolTest.ZeroesAReusedSmallArray` | Skipped under AddressSanitizer only, where nothing is pooled. |
| The others | Moved, renamed, extended or adapted to a signature. |

### Not checked

- Every machine had AVX-512, so the AVX2 kernels ran only in the unit tests.
- More than 10 workers, systemd, Spark, and distributed exports under faults on machines.
- A dead worker's decommissioning, and full or damaged disks, outside the project's own tests.
- A rollback of etcd, the coordinator and one of two recorders is still served if the other is down for over 5 s. `docs/reference/faults.md`
  states that limit.

## The third review

### The second review's fixes

Reading `dae0cfa`, `6ab6d4b`, `61b15f8` and `c6d1921` with the code around them found one regression, finding 4. One wait still uses the wall clock
after `c6d1921`: that of a second, concurrent `cluster recover` for the first one's lock. It also ends when the lock is released.

**Its schedule was not as strict as the one that it replaced.** It covered much more, but had lost the first four of these. All are now closed.

| Gap | Now |
| --- | --- |
| No fault of single processes: both leaders with a worker, or a worker, a coordinator and an etcd member wiped on different machines | One such fault, or a loss of the catalog, follows every fault of machines. |
| The exit status of `run` was ignored if no job had an error. | It must be the highest of the jobs' statuses. |
| A batch whose `export` failed was dropped with its statistics, which happens just when the catalog is lost. | Only that export is skipped. |
| The snapshot of a batch without a successful job was unchecked. | It is checked. |
| The large batch's statistics were compared only with its own first run. | That run is checked against the model. |
| `c6d1921` narrowed the search of the logs to copies that fail verification, so a retry could hide a decoding error. | No log may mention a checksum or corrupt or malformed bytes. |
| No distributed export, one vector target, and no check of peak memory | Half of the exports are distributed, and read back after the last fault. Machines use AVX3_ZEN4, AVX3, AVX2 and SSE4. `VmHWM` is checked before each fault. |
| The model lacked `columns`, `on_unmatched`, `membership`, forced plans, component sizes and the estimates' bounds. | The random jobs draw them. |

### Findings

Each has a regression test, and another model read each fix.

1. **A job could report a snapshot that recovery then contradicted** (reading; `2377533`). It read a batch that etcd had committed and
   no worker had recorded. After a loss of etcd, recovery gave that sequence to another batch: the job reported sequence 2 with 3,000
   records, and sequence 2 had 5,000. It takes failing commit records and a total loss of etcd, so no schedule had met it.
   - Rejected: take the snapshot at the last recorded sequence. The commit in etcd would no longer be the linearization point.
   - Rejected: always require two records. Jobs would then stop while only one machine is up.
   - Chosen: wait for two records, and after 1.5 s accept one. This costs nothing unless a change is in flight.
2. **A machine that lost power while its exporter installed parts stalled `run --distributed` for 60 s** (machines; `a000d36`). The client had
   sent its request and got no reset. TCP keepalive would miss a paused process, and a repeated request could run after the next
   step. So the client pings the exporter each second, and asks whether the request is still in progress.
3. **`test_rewrites_beside_a_sort_stay_within_the_memory_cap` depended on timing** (`afdc0ae`, `5c4ecc6`). It forbade every retry, as a sign of
   exhausted memory. The one reported failure left no logs, and 74 runs, most on two loaded cores, did not repeat it. `VmData` peaked at
   22 of 32 MiB, so memory is an unlikely cause. Pausing one worker for 1.3 s expires its session and fails the same assertion. The test now
   allows retries only after a logged session expiry, and no failed attempt but a fetch of that session's output.

4. **Decommissioning dead workers hung, and ingest with it** (reading; `bc09331`), after two of three machines were lost and one was added.
   `dae0cfa` made the command wait for a majority to witness the new recorders, which only the removal of the dead ones gives. For
   a worker that is down, it now suffices that two new recorders hold the change. `docs/reference/faults.md` states the limit that this adds.
5. **The client's manifest could exist while a machine had none** (schedule seed 951; `703f0d9`). All directories were committed at once, and
   the machine was killed at that moment, with its parts in position. The client now commits last.

A wrong guess: that plans chosen from the catalog's value counts would make estimates depend on undone batches. They do not, and a test now says so.

### On one host

Other work shared the cores. Half of the schedules on `bc09331` and `703f0d9` forced the prefetched shuffle. `703f0d9` differs from `bc09331` in
`src/` only by finding 5.

| Source | Check | Outcome |
| --- | --- | --- |
| `3886880` to `a6f5212` | 38 schedules with 564 faults and 24,276 jobs | Finding 5 ended the check of one. The others had no wrong result, and 2 aborts within the rules. |
| `bc09331` | 10 schedules with 160 faults and 6,084 jobs | All right; no abort |
| `703f0d9` | 10 schedules with 160 faults, 2,165 ingest calls and 6,480 jobs, of which 500 had retries; 603 distributed batches | All right; no abort |
| `703f0d9` | The 243 cluster tests that `docs/reference/guarantees.md` names, with fresh seeds. Its unit tests ran on `bc09331`. | All passed |
| `d9369fd` | Six seeds of the random jobs: one cluster and the client on AVX2, the other on mixed targets | All right |
| Four builds up to `bc09331` | 48 datasets of 0.6 to 4.8 million records, with 32 random jobs each. Results and hashes of exported rows on three clusters (32 MiB to 1 GiB; AVX2, SSE4 or the best target; batched and alone) against `3886880`. | No difference. Between builds, estimates needed only overlapping bounds, and sort checksums could differ. |

Three failures of other tests were not the engine's, or were not repeated:

- `test_workers_hold_equal_shares` failed once under load, with shares 21% apart against a limit of 15%. It passed four repeats, and its cause is unknown.
- The fixture of `test_export_faults.py` once left an exporter down. It tested a bare pid, which had presumably been reused, and now calls `cluster up`.
- The package test failed on a copy of the build directory, whose libraries lay elsewhere, and passed on the build itself.

### On machines

Eight virtual machines of 2 cores ran the package with mutual TLS and one worker and exporter each, on AVX3_ZEN4, AVX3, AVX2 and SSE4. The clients ran on a
ninth. Exports went to each machine's own disk, and were read back over HTTP at the end. Except in the third row, that followed a power loss on all eight.

| Source | Cluster | Faults | Jobs | Distributed batches | Outcome |
| --- | --- | --- | --- | --- | --- |
| `2377533` | 3 coordinators, 256 MiB | 228 s: power loss on 1, 3, 5 and all machines; five partitions; a pause; a wiped and a rolled-back machine; 5% packet loss; clock steps; etcd rolled back | 2,283 | 179 | All right |
| `2377533` | 1 coordinator, 64 MiB | Five power losses, two with a slow disk | 525 | 41 | All right. Finding 2. One abort: a three-round components job repeated its whole shuffle. |
| `bc09331` | 3 coordinators, 1 GiB | 26 random power losses, pauses, partitions and slow machines | 1,875 | 124 | All right |
| `bc09331` | 1 coordinator, 64 MiB | Eight power losses, five with a slow disk | 1,077 | 83 | All right. The longest call took 4.6 s. |
| `bc09331` | 3 coordinators, 1 GiB | 191 s like the first row | 1,620 | 118 | All right |
| `703f0d9` | 3 coordinators, 1 GiB | 173 s like the first row | 1,767 | 145 | All right. The longest call took 13.2 s. |

No acknowledged batch was lost. Apart from that abort, calls failed only while the catalog was lost.

**Traffic**, on `bc09331`. Each machine logged the TCP payload of every packet between workers, with 300 ms of round trip to the leader. A
burst ends after 120 ms of silence. Ten single jobs on 12M flows or 3M links reported 22 rounds, and each round was one burst.

| Job | Reported bytes per round | Bytes per burst |
| --- | --- | --- |
| sort | 837 K, 221.0 M | 839 K, 221.7 M |
| filtered sort with ranks | 301 K, 88.0 M | 302 K, 88.4 M |
| ranks | 784 | 1,862 |
| percentiles (one of two) | 124 K, 1,776, 61 K | 125 K, 2,854, 62 K |
| f2 | 671 K, 98 K | 673 K, 99 K |
| distinct | 130 K, 858 K | 131 K, 861 K |
| heavy hitters | 285 K | 286 K |
| components (one of two) | 39.3 M, 30.8 M, 11.3 M | 40.2 M, 31.8 M, 11.6 M |

### Open points

- One `run` in one schedule on `a6f5212` took 57 s, apparently during a partition, against at most 28 s in all others. That schedule passed, so
  its logs were deleted. Three repeats of its seed and 18 more partitions did not reproduce it.
- The third round of a `bracket` percentiles job reports the second round's `start_seconds`, because it reads the same scan.
- A distributed export cannot commit on all machines atomically. If its job aborts at that point, some machines can keep a manifest; the client has none.
- The AVX2 and SSE4 kernels ran on processors with AVX-512, and xxHash still chose its own kernel.
- Not checked: more than 10 workers with these clients, systemd, Spark, and full or damaged disks outside the project's own tests.
