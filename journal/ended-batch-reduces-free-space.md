# A batch was refused right after a heavy one

**Found by** a developer (a model), from a tester's lead.

**Symptom.** A job that needs 27 of 36 MiB per worker succeeded, and was refused for lack of disk when it was repeated at once. After a pause of 1.5 s it never was.

**Cause.** A batch is planned for the free space of the workers' last heartbeats, which still included the ended batch's shuffle files.

**Fix.** Before clients see a batch's end, the ledger learns the disks' capacity at its start, less the booked outputs. For 1 s, the planner counts the difference to the reported capacity
as free, up to the scratch bytes that the batch wrote. The capacity includes segments and summaries, so ingests do not count as free.

**Failed attempt** (e6be226b). Submissions waited up to 3 s for fresh reports. That also delayed urgent queries, and for the whole 3 s after an incremental batch (RD3, found by the tester of the fixes, a model).

**Rejected.** Counting all scratch files as free: those of a suspended batch are never released.

**Cost.** A slower deletion still lowers the next batch's space. In that second, other files that appeared during the batch can count as free too, so a job may wait for space instead of being refused.

**Test.** `statistics_disk_space: a_batch_gets_the_space_of_the_previous_batchs_shuffle`.
