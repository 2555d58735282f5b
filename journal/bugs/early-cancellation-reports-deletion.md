# `batch cancel` reported the deletion of a batch that was just being submitted

**Found by** the core tester (a model), three times: "submit_unix_ms=0 was deleted; another batch now has its ID".

**Cause.** The client looks up the batch's submission time, so that a retry spares a later batch with that ID, and sends 0 if it finds
none. The leader took 0 for the time of a deleted batch.

**Fix.** The error says that the batch did not exist yet, and to repeat the command. As before, the batch is not cancelled.

**Test.** `reused_run_ids: a_cancellation_that_precedes_the_submission_reports_no_deletion` failed without the fix.
