# Python reported success for an incomplete export (CL8)

**Found by** the clients tester (a model). A repeated `run_batch` returned `succeeded` with a part missing.

**Cause.** Only the exit status and stderr had the problem, and a failed job gives that status too.

**Fix.** The job's report has `is_output_missing`, for an export and for stored output. `run_batch` and `wait_for_batch` raise
`TercetError` for it.

**Cost.** None.

**Test.** `test_python_raises_for_an_incomplete_export`, `test_python_raises_for_a_replay_whose_stored_output_is_deleted` in
`tests/test_command_errors.py` failed without the fix.
