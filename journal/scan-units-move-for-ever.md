# A scan never ended, because its units moved from worker to worker

**Found by** CI, where `test_deadline_aborts_only_its_job` waited 300 s for a batch of one second.

**Symptom.** Each scan task of that test sleeps for a second before it reads. With random pauses of 0.1 to 2.5 s in addition, 10 of 12 clusters had a batch that
did not end within 45 s. No job aborted, and no log had a warning.

**Cause.** The leader expects a task that has read nothing to wait as long again, so after about half a second it moves the task's units to an idle replica.
The new task needs the same time to start, and the first worker is now idle, so the units move back. No task lives long enough to count as stalled.
Any delay before a task's first read has this effect, such as a queue or an overloaded host. It may explain earlier stalls of unknown cause; that is not shown.

**Fix.** Each move from a task that has claimed no unit doubles the time for which the unit stays in the next such task. The recall of a round's queued task already had this rule, and
backups do not cancel the original, so neither can cycle. A task that has claimed a unit finishes it, so its moves are not counted. With the fix, about 600 such batches ended.

**Cost.** The second move of an unread unit waits for 1 s, and the third for 2 s.

**Test.** `ScanRebalancingTest`. Without the fix, the unit moves 60 times in a simulated minute and is never read. A cluster test was tried first, and dropped: it passed without the fix, only later.
