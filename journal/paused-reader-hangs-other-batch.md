# A paused reader of `--output -` hung another batch (LM8)

**Found by** the limits tester (a model).

**Symptom.** Beside `| less`, a sort stayed at 47 of 48 tasks without a stall reason.

**Cause.** The paused sort's parts filled a worker's memory. The worker spills them once a task has waited, but the leader recalled that task every second
and assigned it to the same worker, which restarted the wait. The wait could also be 30 s instead of 1 s: the worker attributed all parts to the batch that had the first.

**Fix.** Each recall of a task doubles the time until its next one, so it outlasts any wait of the worker. Parts of several batches count as another batch's for each of them.

**Failed attempt.** The doubling alone ended the hang, but two of three sorts took 63 s.

**Cost.** Two batches with slow exporters spill their parts after 1 s instead of 30 s.

**Test.** `test_a_paused_reader_does_not_hang_another_batch` in `tests/test_bounded_waits.py`.
