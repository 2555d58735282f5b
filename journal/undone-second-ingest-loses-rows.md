# `--skip-stored` omits a grown file's first rows if it was stored, retracted and stored again, and that last ingest was undone

**Found by** the tester of the last fixes (a model).

**Symptom.** Store [1, 2, 3], retract it, store it with a new batch ID, and undo that. Once the file is [1, 2, 3, 4], `--skip-stored` leaves only [4], with status 0.
0.4.0 does the same.

**Cause.** The registry had one entry for the retractions of some records. A later retraction overwrote it, and an ingest of those records erased it, so
the undo of either could not bring the earlier state back.

**Fix.** Each retraction, and each ingest that follows one, is an event in a numbered list. `StoredCounts` is the one place that decides what the dataset
has: for each range of a file's first records, its ingests minus its retractions, without the undone ones. It replaces the rules in
`describe_stored_prefix` and `find_live_duplicate`.

**Failed attempt.** Letting each retraction cancel one version and its ancestors depended on the order of the undos. The model test found three losses in
48 histories, such as the undo of a part after a retraction and a repetition.

**Cost.** Up to three entries when records are retracted or stored again after a retraction, and two more lookups for such a file. The entry that
0.4.0 reads keeps its meaning. A retraction that an earlier client has erased stays lost.

**Tests.** `test_stores_retractions_and_undos_of_one_file_are_counted` and `test_the_undo_of_a_part_is_noticed_after_a_retraction_and_a_repetition` in
`tests/test_ingest_version_history.py`, and `tests/test_ingest_spool_model.py`.
