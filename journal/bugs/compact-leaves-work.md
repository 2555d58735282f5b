# dataset compact exited 0 with work left (K39)

**Found by** CI, and analyzed by the storage tester (a model). `test_groups_are_merged_and_split_as_their_intended_size_changes`
failed once, with group counts of 33, 5 and 22. That submission had raised the test's factor from 3 to 5; main's test is
unchanged.

**Cause.** A compaction ran one pass. It skipped every group with a holder that was not up, and never merged the segments that it
had just written, so the result depended on heartbeats and on how the ingest's threads had divided the rows.

**Fix.** A requested compaction repeats until its plan is empty, and waits for deferred groups. After 60 s without progress it
fails and names their number. It leaves out later ingests, so that it ends under load.

**Cost.** With a worker down, `compact` waits a minute and exits 1, where it used to exit 0 at once.

**Test.** `tests/test_compaction.py`. `test_compaction_waits_for_a_holder_that_is_down` failed without the fix.
