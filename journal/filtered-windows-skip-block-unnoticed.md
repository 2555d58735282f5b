# A filtered or incremental sort in key windows did not verify its input count (N26)

**Found by** a review of the recorded limits (a model).

**Symptom.** With the planted bug `bug.skip_window_block`, such a sort succeeded without some rows.

**Cause.** The input totals come from the windows' own scans. Only an unfiltered sort had an independent count, the catalog's.

**Fix.** One scan without a key range counts each job's selected rows, as a further window of its sample round. Counting inside the windows was rejected: it would rely on the range tests that it should check.

**Cost.** One scan of the sign and the filters' columns before the first window, shared by the sorts of those windows. `plan` does not estimate it.

**Test.** `sort_windows: block_that_no_window_reads_fails_the_sort`.
