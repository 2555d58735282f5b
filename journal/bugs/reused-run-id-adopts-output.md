# A reused run ID adopted a deleted batch's output (ST1, H1)

**Found by** the storage tester and the history tester (models).

**Symptom.** The leader crashed between the commit of a sort's output and that of its outcome, and the next leader
aborted the job. After `batch delete`, a batch with the same run ID succeeded with the old rows, and `replace` with it
left 0 of 20,000 acknowledged records. The same crash during `compact --net` leaked a copy of the dataset.

**Cause.** Output was stored under `BATCH.INDEX`. Both deletions depended on `job.parts`, which a resumed job lacks until
its last round, and `commit_output` took any entry with the job's ID for its own.

**Fix.** Output is stored under `BATCH/INSTANCE/INDEX`, with the batch's random instance ID. Every unsuccessful job of a
kind with parts deletes its output, and `batch delete` deletes by prefix. Every 2 s the leader also deletes committed and
uncommitted output that no batch owns.

**Migration.** At its start, a leader renames an old entry only if a succeeded job of an earlier release has its ID, and
that job's report has its part count, record count and size. It collects the others. So output that 0.2.0 had already
adopted is not served either, unless all three numbers are equal.

**Also checked.** The scheduler's per-batch counters and scan sharing were keyed by name, and now have the instance.
Expiry could delete a batch that reused an ID after the listing, and `load_batch` could mix two batches' records; both
now compare the submission time. A new batch deletes placements and export commits that a late request left under its
name. Plan IDs and export IDs already differed per instance.

**Cost.** Commit records have version 4.

**Tests.** In `tests/test_reused_run_ids.py`: `test_reused_run_id_does_not_adopt_the_output_of_an_aborted_job` and
`test_leader_crash_during_a_net_compaction_leaks_no_output`.
