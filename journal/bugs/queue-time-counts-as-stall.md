# Two short outages abort a queued job (NC9)

**Found by** the core tester (a model), from a lead of the history tester.

**How it showed.** Two outages of 2.5 s, 11 s apart, aborted a job with `stall_timeout_seconds: 10` that waited behind other batches.

**Cause.** Only a stage's own progress ended a blockage, so its time in the queue counted as blocked.

**Fix.** `StallDetector::check_stage` ends a blockage once the work ahead of the stage advances over 2 s after its last occurrence. A blockage that
persists recurs every 0.5 s. The series of five failed attempts is not reset. There is no cost.

**Test.** `StallDetectorTest.TimeInTheQueueBetweenTwoOutagesIsNoStall`.
