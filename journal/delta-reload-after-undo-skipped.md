# After an undo, a second reloaded copy of a Delta file is skipped

**Found by** the tester of the last fixes (a model).

**Symptom.** Store a Delta Lake table, undo that, and store it again. The table then deletes the rows and appends them twice. The second copy is skipped.
0.4.0 has three copies.

**Cause.** `check_reloaded_copies` counted the undone and retracted versions as stored.

**Fix.** It counts the live ones, by `StoredCounts`, so the second copy is refused. The same count decides whether the dataset has a removed file
whose last ingest was undone.

**Cost.** A lookup of the histories of those files.

**Tests.** `test_a_removed_ingest_accounts_for_no_reloaded_copy` and `test_reloaded_rows_are_refused_after_the_undo_of_their_duplicate` in
`tests/test_ingest_delta_history.py`.
