# `batch repair` skips jobs, and discards kept files (IC9, IC10)

**Found by** the tester of incremental jobs (a model). With missing files in jobs of three kinds, `batch repair` exited with status 0 and
left one export incomplete. With two kinds, an incremental sort lost its intact files and its reuse state.

**Cause.** The command submitted only the first and the last of its requests, and gave `previous_exports` only to the last.

**Fix.** It uses the loop of the automatic repair, which submits every request in the same way and
[ends with a check of all exports](machine-lost-after-its-check.md). With `--json`, it prints the last repair's report, and `output_errors`.

**Cost.** That of the check.

**Tests.** In `tests/test_export_remedies.py`: `a_repair_restores_every_kind_of_job_with_its_options_and_ids` and
`a_failed_repair_names_each_incomplete_export`. Both failed on 0.4.0.
