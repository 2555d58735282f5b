# A failed expiry took the last free space (YD1)

**Found by** tester of the disk fixes (a model). While an unsuccessful batch kept its snapshot, an expiry on nearly full disks
failed, and every ingest failed afterwards.

**Cause.** The [separation of deleted rows](full-disks-block-expiry.md) committed its first step, whose old segments the snapshot
kept.

**Fix.** It skips the groups that a snapshot can read.

**Regression (YZ3).** Overlapping short jobs then prevented every step, so only snapshots older than 5 s count
(`test_an_expiry_on_full_disks_finishes_beside_short_jobs`).

**Cost.** A batch that starts during the expiry can still keep one step's segments.

**Test.** `test_an_expiry_separates_no_segment_that_a_batch_keeps`.
