# A drop during a restoring repeat lost a later ingest (PC5)

**Found by** core tester (a model). A repeat was restoring records whose holders were down, and `dataset drop` followed at once.
The ingest was then acknowledged into a new dataset, and the leader deleted every copy of its segments.

**Cause.** `ReplaceGroups`, unlike `CommitIngest`, left the upload open. The next attempt to commit found no batch ID and an open
upload, and committed the same groups again. Purging the dropped dataset removed their one reference.

**Fix.** The upload is closed just before the restoring change, without releasing the catalog's lock. No prefix of the log
therefore has the groups committed and the upload open.

**Also checked.** `commit_unexpired_rows` ends with `CommitIngest`, which closes its upload.

**Cost.** Such a repeat must upload its records again.

**Test.** `test_a_drop_during_a_restoring_repeat_loses_no_later_ingest` in `tests/test_copy_counts.py`.
`test_a_restoring_repeat_commits_once_if_its_batch_id_is_forgotten` covers the other trigger, which the same change fixed.
