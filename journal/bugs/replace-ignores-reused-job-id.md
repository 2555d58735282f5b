# `replace` did nothing for a reused run ID (ST17, H14)

**Found by** the storage tester and the history tester (models).

**Symptom.** A second net sort under a deleted batch's run ID replaced nothing, and the request succeeded.

**Cause.** The check for a repeated request compared only the job's ID with the dataset's `netting_job_id`.

**Fix.** It also compares the job's snapshot sequence with `netted_sequence`. Two complete net sorts of one snapshot have
the same records, and a sort after a replacement reads a later snapshot. This also holds for what 0.2.0 stored.

**Also checked.** `compact --net` and link-log expiry use random batch IDs.

**Cost.** A repeat without a `request_id` after `batch delete` gets 404 instead of an empty success.

**Test.** `test_replace_applies_each_batch_with_one_run_id_once` in `tests/test_reused_run_ids.py`.
