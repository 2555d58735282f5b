# The fault harness

## Problem

The engine's own checks (coverage, checksums, the ledger) cannot show that the engine is right. The promises need a check
from outside, on what clients send and receive, and that check must be shown to fail.

## Decisions

**Every schedule is survivable.** One worker and one etcd member per schedule have the bad disks, and every fault ends. The
checker therefore never has to decide whether a loss or an abort was legitimate, except for retried shuffle bytes.

**A lone fault is held until the clients make progress.** With fixed durations of a few seconds, an engine that only waits
for faults to end passes. Holding the fault found a leader that was cut off from every worker but kept its lease in etcd:
ingest and jobs stalled for the whole 120 s although both standbys reached everything (seeds 6 and 40). A standby now
takes over in that case.

**Partitions are nftables rules in a user namespace**, matched by each process's loopback address. A TCP proxy was not
tried: it acknowledges packets itself, so it cannot drop one direction. etcd does not bind its outgoing connections, so
cutting off a member also blocks new peer connections between the other two.

**Two references.** The oracle checks bounds, which a small error can stay within. A second cluster of another size, without
faults, replays the batches in sequence order and must give identical results.

## Wrong guesses

- The test for mixed splitters first passed for the wrong reason: the oracle and the exporter disagreed on the position of
  the `rank` column, so every sort was reported. Each planted-bug test now also requires the text of its violation.
- The bugs that duplicate or drop a partial were first planted on one worker. They fire only when a worker reduces its own
  partial, so one run had no wrong statistic to find. They are now planted on every worker.
- A first batch of 100,000 flows would not have exercised the sketches, because small datasets are answered exactly.

## Gaps

Killing a process keeps its unsynced writes, so the harness does not test power loss. It has no clock skew and no packet
loss short of a partition. Retention, recovery and decommissioning have their own tests but do not run under its schedules.

## A wrong test

Schedule 145 failed on an idle machine because its clients ingested so many links that the job with `"plan": "sketches"` no longer
fit a 32 MiB worker, and was refused with that reason, as specified. That job now reads its own dataset, which is ingested under
the same faults but stops at nine batches. The other four plans still read the unbounded one, and no check or schedule changed.

## The long run

On commit 9cb517d, about 90 schedules ran and two failed: 141, a job that succeeded past its budget (`scheduler.md`), and 145, above.
A second reviewer, a model, checked that the replacement test is as strict. On commit 1517879, with both changes, schedules 0-199 and
the planted bugs all passed, 14 at a time beside compilations.

`tests/test_round_budget.py` reproduces the race of schedule 141 without timing. A failpoint file that is a FIFO blocks only the thread
that reads it, so the test holds the supervisor until the plan is inside its ledger write, then releases them in that order. Without the
second budget check the job succeeds with 3 rounds of 2.

## A deposed leader that exited instead of restarting

Under a load average of 80, schedule 15 left a coordinator down. It had lost its lease and called `execv`, during which Linux
refuses to create threads, and another thread's `std::system_error` aborted the process first. A small program that starts
threads while it calls `execv` did the same in 16 of 200 runs, and in none once its terminate handler waited instead. The
restart now installs that handler. No test can force the window, which is inside the system call.
