# A lock conflict hides the other jobs' outcomes (YV3, open)

**Found by** tester of the client fixes (a model). With one locked directory, `run` exits 1 with only the conflict, although
another job was refused.

**Cause.** The conflict ends the client before its report, because the batch is unfinished.

**Fix.** None was tried. A repeat of the command prints the report.

**Cost.** None.

**Test.** The expected failure `test_a_locked_directory_does_not_hide_a_refusal`. It can pass if the batch outlasts the lock's
timeout.
