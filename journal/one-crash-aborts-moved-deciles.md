# One crash aborts incremental deciles that have left their brackets

**Found by** the nightly tester (a model).

**Symptom.** Nine percentiles of 8 million records move, and one of four workers is killed in the third round. The job aborts with "retries
repeated its full shuffle 1 times". Release 0.4.0 does the same.

**Cause.** [The fix for a median](one-crash-aborts-moved-percentile.md) limits each kept bucket to a sixteenth of the records, but each percentile
spools such a bucket and a new bracket. Together they make a full shuffle without a spare round. `count_runs` gives it one task while its rows fit one
worker, and a lost task counts its whole input.

**Fix.** A series that spools over half of the records has up to three runs, and its runs go to different tasks.

**Cost.** Two more tasks and summary partitions for such a series.

**Test.** `last_round_faults: moved_deciles_survive_one_crash`.
