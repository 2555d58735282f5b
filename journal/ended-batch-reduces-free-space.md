# A batch was refused right after a heavy one

**Found by** a developer (a model), from a tester's lead.

**Symptom.** A job that needs 27 of 36 MiB per worker succeeded, and was refused for lack of disk when it was repeated at once. After a pause of 1.5 s it never was.

**Cause.** A batch is planned for the free space of the workers' last heartbeats, which still included the ended batch's shuffle files.

**Fix.** Before clients see the end of a batch that wrote over 5% of the free space, the ledger learns how much should be free again. A submission or `plan` waits until the reports show that, for at most 3 s.

**Rejected.** Counting all scratch files as free: those of a suspended batch are never released.

**Cost.** If summaries or ingests have taken that space, submissions in the 3 s after such a batch wait in vain. A deletion that takes longer still lowers the next batch's space.

**Test.** `statistics_disk_space: a_batch_gets_the_space_of_the_previous_batchs_shuffle`.
