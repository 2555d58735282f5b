# A rerun replayed the rerun of another batch (NC4)

**Found by** the core tester (a model).

**Symptom.** Two batches with one manifest were each rerun with `--run-id retry`. The second exited 0 with the first's result.

**Cause.** A repeated submission was recognized by its manifest and output mode alone.

**Fix.** A rerun must also have the existing batch's snapshot, and a repair its instance. Otherwise it is a conflict.

**Cost.** None.

**Test.** `test_rerun_does_not_replay_another_snapshot` in `tests/test_reused_run_ids.py`.
