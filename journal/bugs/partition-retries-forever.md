# A job under a partition retried forever (SC4, K4)

**Found by** the scheduling tester (a model).

**Symptom.** The smaller side of a partition held all replicas of a group. With a stall timeout of 15 s, the job still ran after 200 s.

**Cause.** The unreachable output was scanned again on the same side, and each scan restarted the readers' stall timeout. A series of
failures counts only attempts that were assigned after the previous failure, and the waiting readers were never assigned again.

**Fix.** A failure to read an output that was assigned after the previous failure extends the series. Missing and corrupt outputs had the
same mistake, and have the same fix.

**Cost.** None. Five failures take about 30 s, so a shorter stall timeout does not abort sooner.

**Tests.** `test_job_aborts_if_only_the_smaller_side_holds_a_segment`, `RecoveryPlacementTest.ReaderThatCannotReadAnyReplacementAborts`.
