# Recoveries that never started

**Problem.** In 2 of 66 fault schedules on 6f2a766 (seeds 22 and 31), batches made no progress for 120 s while one worker of 32 MiB
stayed paused or unreachable. No attempt failed, so the stall timeout did not apply.

**Cause.** The readers of a lost output keep their memory, and a queued recovery cancels one only after it has waited for 1 s. The
leader took the queued scan for a late one and moved its units to another replica sooner, which started the wait again. 9e641c8 had
already stopped those moves, but had no test.

The reproduction was a schedule of three held pauses of one worker, each 0.15-0.5 s into its phase, on 4 or 5 workers of 32 MiB:

| Scheduler | Schedules that hung |
| --- | --- |
| With the moves of queued recovery scans restored | 3 of 10 |
| Without those moves | 0 of 10 |
| With the changes below (0e7dcf6) | 0 of 14 |

**Three more defects of this kind** were found by reading the code. Each is reproduced in `recovery_placement_test.cpp`, and none was
observed on a cluster.

- A lost output of a round needed one of the batch's task slots, all of which its readers could occupy. A recovery now shares that
  limit only with the tasks of its own round.
- A queued recovery of a round was recalled after 1 s if a worker had an idle thread, which also started the wait again. It now stays.
- After a change of leader, a recovery's input may never have completed under the new leader. It was then queued behind the readers
  like new work. The inputs of a recovery are now recoveries too, and scan sharing does not hold them back.

The stall timeout still does not cover a recovery that is assigned and never starts.
