# `--run-id` replayed a sort whose output was gone

**Found by** the operations tester (a model), once, after a rollback and `cluster recover`.

**Symptom.** The repeated command exited 0 with `succeeded`, and `export` then failed. `job delete-output` shows the same.

**Cause.** A replay checked exports, but not stored output.

**Fix.** A report has `is_output_missing` if the catalog lacks a succeeded job's output. A replay then exits 1 and names
`batch rerun`.

**Also checked.** `export` and `replace` already failed for such a job.

**Cost.** `batch wait` on a finished batch also exits 1 after `job delete-output`.

**Test.** `test_replay_fails_if_the_stored_output_is_missing` in `tests/test_reused_run_ids.py`.
