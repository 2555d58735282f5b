# A failed expiry took the last free space (YD1)

**Found by** tester of the disk fixes (a model). While an unsuccessful batch kept its snapshot, an expiry on nearly full disks
failed, and every ingest failed afterwards.

**Cause.** The [separation of deleted rows](full-disks-block-expiry.md) committed its first step, whose old segments the snapshot
kept.

**Fix.** It skips the groups that a snapshot can read.

**Cost.** None.

**Test.** `test_an_expiry_separates_no_segment_that_a_batch_keeps`.
