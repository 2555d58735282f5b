# One crash aborts incremental deciles that have left their brackets

**Found by** the nightly tester (a model).

**Symptom.** Nine percentiles of 8 million records move, and one of four workers is killed in the third round. The job aborts with "retries
repeated its full shuffle 1 times". Release 0.4.0 does the same.

**Cause.** [The fix for a median](one-crash-aborts-moved-percentile.md) limits each kept bucket to a sixteenth of the records, but each percentile
spools such a bucket and a new bracket. Together they make a full shuffle without a spare round. `count_runs` gives it one task while its rows fit one
worker, and a lost task counts its whole input.

**Test.** `test_moved_deciles_have_no_task_whose_loss_exceeds_the_budget` in `tests/test_open_nightly_finds.py`. It checks the rounds, and kills no worker.

**Open.**
