# The follower stores a half-written value (CN5, CN21)

**Found by** a clients tester (a model).

**Symptom.** A writer resumed, or `copytruncate` ran, after the follower had selected a log. A cut value was stored, and
the complete file refused.

**Cause.** The ingest read a new status, and a change during the read only cleared a flag.

**Fix.** The follower passes the status that it saw unchanged, and commits only if that holds after the read.
`--skip-stored` still allows appended rows: requiring an unchanged file would starve a busy log.

**Cost.** A changed file repeats the upload of the others in its commit.

**Test.** `test_a_file_that_changes_after_its_selection_is_not_committed` in `tests/test_ingest_follow_faults.py`.
