# The independent check

This is a model-written review, by a model that wrote none of the engine. It used its own client, reference model and
data (`tests/independent/`), and only the public commands. `docs/guarantees.md` has the table of promises. Everything ran
on one host, at a load average of 100 to 1,300 on 16 cores, with the clusters in tmpfs.

## What ran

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

## Findings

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
6. **No page defined the schema file, the types, the limit on N or the built-in schemas.** `docs/input.md` now does.

A wrong guess: the first regression test for finding 1 passed on the unfixed build. Its two workers had run for a moment
after the backup, which is enough to learn of a later change. They now stay down from the backup on.

## Limits that remained

[catalog-rollback](catalog-rollback.md) removed the first two.

- The rollback of finding 1 still goes unnoticed if another coordinator leads, or if the coordinator's directory is old too.
- `cluster recover` proceeds without one worker. With etcd and the coordinator wiped, one of two workers rolled back and
  the other down, it restored the older catalog without `--force`, and reported nothing when that worker returned.
- Not checked here: real machines, TLS, more than 9 workers, and a power loss that drops unsynced writes.

## After the fixes

Seeds 1 to 6 of `tests/test_independent.py` passed. On `dd4287d`, so did the 98 cluster tests and 27 unit tests that
`docs/guarantees.md` names, and one more schedule of 13 faults, 85 ingests and 49 batches.
