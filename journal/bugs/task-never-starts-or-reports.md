# A task that never starts, advances or reports hangs its job (K1, SC3, NC7, review lead 1)

**Found by** the fault schedules and the history tester (K1), the scheduling tester (SC3), the core tester (NC7) and a code review, all models.

| ID | How it showed | Cause |
| --- | --- | --- |
| K1 | A job of priority 1000 on healthy data neither started nor timed out. | Another batch's readers held every task slot while they waited for a group without a live replica. |
| SC3 | After fsync hung on one of four workers, a later job stayed at `sample 0/1`. | Cancelled tasks kept that worker's memory, and the leader took it for idle. A round got no backup before one of its tasks had ended. |
| NC7 | A job stayed at 17% while one worker's large packets were dropped. | Its heartbeats arrived and its reports did not. |

The common cause is that the stall timeout ran only after a failure.

**Fix.** `StallDetector` compares each worker's heartbeats with its assigned tasks.

- A task that no heartbeat has listed for 15 s counts as failed and runs elsewhere.
- If a worker has queued tasks and nothing on it has advanced for 15 s, its readers of an input that nothing recomputes are cancelled.
  Without such readers, the queued tasks move and their stall timeout starts. The time is kept per worker, so a recall does not restart it.
- A stage whose tasks have all stopped for 15 s starts its stall timeout. A round's stopped task gets a backup after 10 s, also if it is the only one.
- A worker is avoided while it runs a task that was cancelled over 5 s ago.

**Failed attempt.** An earlier version took the queues of healthy workers for stalled while a lost output was recomputed for minutes. While a
recovery runs, only queued recoveries are therefore checked.

**Other places checked.** A task that waits for an exporter is bounded by the exporter's timeout. A scan that scan sharing holds back waits for a
stage that has its own timeout.

**Cost.** A cancelled reader repeats its traffic, which is charged to its round budget. A job aborts if its only running tasks spend 15 s plus
the stall timeout in one system call.

**Tests.** `stall_detector_test.cpp`, and the first three tests of `test_stalls.py`. K1's trigger is tested on the scheduler's state machine only.
The avoidance of a worker with a cancelled task has no test of its own.
