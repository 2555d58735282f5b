# Two tests once exceeded a timeout of 80 s

K41, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

**Not reproduced.** Neither the tests' names nor their logs were kept, so no test can be written, and a rare hang is not ruled out.

A hang fails a test with its command or condition: a command's timeout is 300 s, and that of `wait_until` 120 s.
Two bugs that were fixed since could cause such a wait, but nothing links them to this one:
[a task that never starts](task-never-starts-or-reports.md) and [endless retries in a partition](partition-retries-forever.md).
