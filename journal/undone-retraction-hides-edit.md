# An edited file is stored again after the undo of both its duplicate and its retraction

**Found by** the tester of the last fixes (a model).

**Symptom.** Store a file twice, undo the second ingest, retract the file, undo the retraction, and edit a middle row. The file is stored again. 0.4.0 does the same.

**Cause.** `count_retractions` included undone retractions, so the first ingest counted as cancelled.

**Fix.** Only the [events](undone-second-ingest-loses-rows.md) that were not undone count. If the last version of a path was removed, `find_live_version` reads
that version's own history, and not that of the file's present first record. So an edit of the first row is noticed too, as is a live, shorter version.

**Cost.** A few lookups for a changed file whose last version was removed.

**Tests.** `test_stores_retractions_and_undos_of_one_file_are_counted` and `test_an_edit_is_refused_after_the_undo_of_a_longer_version_that_was_stored_in_full`
in `tests/test_ingest_version_history.py`.
