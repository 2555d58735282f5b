# A lock conflict hid the other jobs' outcomes (YV3)

**Found by** tester of the client fixes (a model). With one locked directory, `run` exited 1 with only the conflict, although
another job was refused.

**Cause.** The conflict ended the client before its report, because the batch was unfinished.

**Fix.** The export returns its conflicts instead of throwing the first. The command then reads the reports so far, and its error has
every conflict, every ended job's error and every output error. They are one error so that `--json` and Python get them too. It does not
wait for running jobs, which can depend on the locked one.

**Cost.** One request.

**Test.** `test_a_locked_directory_does_not_hide_a_refusal`.
