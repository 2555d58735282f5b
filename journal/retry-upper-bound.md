# Retries are charged an upper bound

## Problem

`retry_bytes` omitted what a lost task had read since its last report, and everything since the leader's last checkpoint
([K13, YF4](uncharged-input-of-dead-worker.md)). A job could pass its round budget uncounted.

## Design

A task of a full shuffle asks for a permit before it reads. The leader first stores all assigned attempts that have not been measured.
Each leaves that list once: with its final status, or charged its task's whole input when another attempt succeeds. A new leader inherits
the list, so it charges an adopted attempt exactly. A reply with a running job's report waits up to a second until its `retry_bytes` are stored.

| Option | Assessment |
| --- | --- |
| The last report plus an eighth, and 1/32 per failover | No bound: a report can be late or missing. |
| The whole input of every assigned attempt | Charges tasks that were sent to a dead worker, which aborts a shuffle of one task. |
| Store attempts before their assignment | A leader that dies between the two is charged a whole wave, which can be the whole shuffle. A task that waits for its permit is adopted instead. |
| Permits for byte ranges | Tighter, but several commits per task. |
| Only the supervisor writes checkpoints | It also stores outcomes and commits output, which tasks would wait for. The plan's thread writes them too. |
| A running report shows only stored bytes | Built first. `test_restarts_do_not_reset_the_retry_charge` then saw a repeated shuffle with `retry_bytes` 0. |

The others were rejected on paper.

## Cost

One commit per wave of tasks delays the task that asks first. Medians of a streamed sort, in three alternating runs on a host with a load
average above 130 on 32 cores, so the times are only indicative. The new program had failpoints.

| Sort | 0.3.1 | Now | Checkpoints |
| --- | --- | --- | --- |
| 200,000 flows, 3 workers, 6 tasks | 125, 106, 98 ms | 148, 160, 127 ms | 2 to 3 |
| 4M flows, 100 workers, 100 tasks | 0.96, 1.31, 0.95 s | 1.64, 1.19, 1.38 s | 5 to 6 |
| The same, stored, with 30 failed attempts | | | 8, 5, 8 |

A checkpoint takes 20 bytes per listed attempt, and delays the next requested one by 50 µs per attempt, up to 500 ms. 1,000 workers were not measured.

## Where the bound is not tight

- A started task that is lost counts whole. So a job without a spare round aborts if every task of its shuffle is lost after its permit,
  where 0.3.1 could miss some of the bytes and succeed.
- A queued task gets its permit with the running ones, until the retry budget is low.

## Not covered

- Other rounds use no budget and have no checkpoints. A failover forgets their retries, unless the ledger has their result.
- A lost task can have read more than its input (N51), if one of its sources was replaced or read again after its last report.
  `open_jobs: a_lost_task_is_charged_what_it_has_read_again` is the expected failure. A strict bound would need a new permit, and so a commit, after each discarded source. That was not built.

**Tests.** `RetryBoundTest`, and in `test_retry_charges.py`: `a_lost_task_is_charged_once_if_it_had_started`,
`a_failover_before_the_input_permits_charges_nothing`, `no_restart_lowers_the_reported_retry_bytes`.
