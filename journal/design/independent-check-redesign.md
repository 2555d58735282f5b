# The independent check of the redesign

Version 0.2.0 replaced the catalog, the scheduler, the shuffle, the scans and much of the control plane, so the
[earlier checks](independent-check.md) no longer said anything about it. A model that had written none of that code repeated them,
against the promises of `docs/reference/guarantees.md`.

## What the old check would have missed

| Gap | Change in `tests/independent/` |
| --- | --- |
| Its datasets were too small for groups of several segments or an ingest index, and no outage outlasted the new repair grace of 600 s. | Two seeds in three lower those settings. |
| All records fell within 17 minutes, so no scan was pruned by time and nearly every expiry rewrote every segment. | Ingests span up to three days, a quarter reach below the watermark, and half of the batches have a time filter. |
| It had no racks. | Two layouts have them, and lose the disks of a whole rack. |
| One history could not cross an upgrade. | `--upgrade` |
| The model had no grouped jobs. | `grouping.py` defines totals and grouped percentiles. The fault harness also runs two `totals` jobs. |

## Findings

| Found by | Finding | Outcome |
| --- | --- | --- |
| Reading, then two ingests of two rows | **A link log skipped late events below its watermark**, although expiry keeps the links that they cancel. A link stayed up for good, and `components` gave 3 instead of 2. | Fixed by `006302b` |
| Reading; not reproduced | A replaced source could return and replace its own replacement. Its readers had cancelled its fetches permanently, and would have retried without reporting it. | Fixed by `b895ea7` |
| Schedules | Workers died with `free(): invalid next size`. The check noticed only because they stayed down. | Both builds predated `a2545fc`, which fixes it. The search of the logs now includes such messages. |
| Random jobs | `totals` with `distinct` or `limit` can need two full shuffles, against a design target of one. | Documented. The model allows two for those jobs only. |

Reading the storage code of the leader and the workers, the migration, the moves of scan units and the exchange of export directories found no loss of data.

Two failures were errors of the check. Its model applied a watermark before the first expiry, and it compared a receipt of 0.2.0, which has
the new field `restored`, with one of 0.1.0.

## On machines

Nine virtual machines of 2 cores, in three racks, each ran a worker of 32 MiB and an exporter, with mutual TLS and four limits on the vector target.
Three also ran a coordinator and an etcd member. Seven clients on a tenth machine ingested, undid, expired, compacted and ran batches. Each
worker held groups with member lists whenever they were counted. Distributed exports were read back from the machines after the last power loss.

The main schedule takes 235 s:

1. A rack is killed and restarted.
2. Four partitions of 10 to 16 s: a rack from the others; two racks from each other but not from the third; one worker from two others; and two machines that receive nothing from the other seven.
3. A rack returns with empty disks. During its repair, another machine is killed and two are paused.
4. 3% of the packets are lost.
5. A rack returns with disks that are 160 s old.
6. Every process is killed, and all etcd members and coordinators lose their disks. Three machines are killed during `cluster recover`.

The upgraded clusters first ran the clients on `fa6439a`, without racks. They then lost power, started the new version, and declared racks.
A sort that 0.1.0 had stored exported the same rows afterwards. Their counts include the calls before the upgrade.

| Source | Flows | Faults | Ingest calls | Jobs, and those with retries | Outcome |
| --- | --- | --- | --- | --- | --- |
| `f796607`, upgraded | 10M | The main schedule; power loss on two machines, and three times on all | 1,193 | 2,184; 94 | Right as far as checked; see below |
| `6331a40` | 24M | Three partitions of 40 to 45 s; a rack with empty disks; power loss on all during its repair | 911 | 1,562; 72 | All right; no failed call |
| `437102c`, upgraded | 12M | Power loss 1 s into the first start; the main schedule; power loss on the leader's rack, and three times on all; a cold start without one rack | 1,428 | 3,166; 179 | All right. Six calls failed, all while the catalog was lost. |
| Servers of `2c43f6d`, clients and exporters of `437102c` | 3M | Steps 1 to 5; power loss on all | 693 | 2,023; 183 | All right; no failed call |

No job aborted. The first run's check stopped at the receipts, and was finished from the recorded history: all 310 small batches matched the
model. The large batches' statistics and 13 of their exports were compared only with each other, the exports across the upgrade.

`2c43f6d` follows `437102c` with changes to the planning of sketch scans, the start of a batch and the scheduling of recoveries. It got only the
shorter run of the last row.

The 24M flows and 6M links took 676 MiB per copy, so each worker stored seven times its cap. No sampled peak of a worker's memory exceeded 26.8 MiB.
The cold start without a rack served after 10 to 15 s. The longest call on `437102c` took 28.7 s.

**Traffic**, on `437102c`. Eight workers of 256 MiB ran without TLS. Each machine logged the TCP payload of every packet from another worker, and the
leader's packets were delayed by 300 ms, so that rounds separate. A burst ends after 150 ms of silence. Twelve single jobs on 6M flows or
2M links reported 26 rounds.

| Job | Reported bytes per round | Bytes per burst |
| --- | --- | --- |
| sort | 846 K, 111.7 M | 847 K, 113.7 M |
| the same sort | 846 K, 111.8 M | 847 K, 48.9 M + 64.0 M |
| filtered sort with ranks | 298 K, 38.6 M | 299 K, 39.0 M |
| ranks | 672 | 1,652 |
| percentiles | 61 K, 1,872, 33 K | 62 K, 2,852, 34 K |
| f2 | 607 K, 67 K | 608 K, 68 K |
| distinct | 246 K, 824 K | 246 K, 826 K |
| heavy hitters | 35 K, 18 K | 36 K, 19 K |
| components (one of two) | 24.2 M, 20.5 M, 7.6 M | 24.3 M, 20.6 M, 7.6 M |
| totals with `distinct` | 355 K, 63.1 M, 6.7 M | 356 K, 63.4 M, 6.7 M |
| totals with `limit` | 16.8 M | 14.7 M + 2.1 M |

Two rounds took two bursts each, whose bytes add up to the round's. On `6331a40`, a sort's shuffle took up to four. The likely cause is that a worker now
gets its next task only when it has room, so the leader's delay also separates the tasks of one round. Bursts therefore give only an upper bound on the rounds.

## On one host

The load average was about 70 to 140 on 32 cores. Each random job ran on two clusters.

| Source | Check | Outcome |
| --- | --- | --- |
| A development build next to `6331a40` | 3,400 random jobs; a schedule with 16 faults and 1,297 jobs | All right |
| `437102c` | 1,360 random jobs; 3 schedules with 24 faults and 1,519 jobs; one sort with `partition_by`, against DuckDB | All right |
| `2c43f6d` | 680 random jobs; 2 schedules with 32 faults and 1,988 jobs | All right |

## Changes to existing tests

| Test | Judgement |
| --- | --- |
| The catalog's size in `test_nights.py`, loosened by `d459fbf` | The limit is 160 KiB again for the default 30 nights, which measured 141 KiB. A run of 70 nights reached 166 KiB, because the checkpoint grows from 42 to 105 KiB. Longer runs keep the limit of 256 KiB. |
| Retries beside a rewrite, loosened by `afdc0ae` | It looked for a log event that no longer exists. Now no attempt may fail, and a round may have at most four retries per attempt that the leader logged as lost. Without a stall, that is none, as originally. |
| Refusals in the model, loosened by `85893ba` | A refusal must name a plan of at most three rounds above the budget, or a forced sketch above half of a task's memory. |
| `an_exceeded_quota_clears_itself`, and the tests of the prefetched shuffle | Deleted with their features. Crashes and pauses while serving are still in `test_task_faults.py`. Nothing tests the clearing of a quota alarm that 0.1.0 left. |
| `corrupt_shuffle_files_are_recomputed`, `a_corrupt_streamed_part_is_recomputed` | As strict. They now choose jobs whose data still reaches the disk. |
| `work_that_would_fill_the_disks_is_refused` | As strict. Key windows let the old case succeed, and a fuller disk still causes the refusal. |
| `expiry_rewrites_a_new_segment_again_if_its_holders_die` | It now kills the holders before the concurrent ingest, and checks the same result. |
| The larger inputs in `test_full_disk.py`, `test_storage_groups.py` and `test_storage_replication.py`, and the padding in `simulated_cluster.h` | They restore preconditions. `ChunkWriter` promises that padding. |
| The ThreadSanitizer suppression of `shared_ptr<arrow::Schema>` | It would also hide a race on such a pointer in this project. The two members of that type are assigned only in constructors, so it hides none today. |

## Open points

- With a large batch on workers of 32 MiB, a small batch that a partition interrupted took 16 to 21 s on `6331a40`. Rounds without any retry were
  delayed too, so they probably waited for memory behind the large batch's recovery. Later small batches under the same partition took less than 7 s.
- A link log still refuses an ingest whose events are all below its watermark.
- Not checked on machines: more than nine workers, clock steps, full or damaged disks, key windows, `compact --net`, the expiry of link logs, `batch repair`,
  `partition_by`, prefix tables, decommissioning, systemd and Spark. The machines never ran with the default group size or repair grace under faults.
- Changes to the C++ unit tests since 0.1.0 were not reviewed.
