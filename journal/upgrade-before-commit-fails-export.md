# A rolling upgrade just before the commit fails `run --output` (OR14)

**Found by** the operations tester (a model).

**Cause.** The new leader had planned the job again, and refused the commit. The client reported that error under the old export ID, which was refused too, and ended the command.

**Fix.** `request_job_end` ignores that refusal. The next listing has the new plan, which the client exports, or shows that the batch was deleted. `--output -` ends its job in the same way.

**Test.** `an_upgrade_just_before_the_commit_fails_no_export` in `tests/test_export_interruptions.py` failed without the fix.
