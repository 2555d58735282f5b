# The undo of an ingest in full does not restore a log's defaulted prefix

**Found by** the ingest tester (a model).

**Symptom.** A log grows across `add-column`, is stored in full by mistake, and that batch is undone. A retraction of the whole log is then accepted, and leaves its first row with a count of 1 under the default value and of -1 under the file's value. Without the ingest in full it is refused. dd269f00 reopened this case.

**Cause.** `list_retraction_entries` overwrites the entry with one that has no version and no ingest ID.

**Fix.** The entry keeps the prefix and the ID of the ingest in full, and applies again after its undo.

The clients tester (a model) found that its retraction had the same effect. The entry now also applies if the last event of those records is a retraction.

**Cost.** None.

**Test.** `test_a_defaulted_prefix_outlasts_an_undone_ingest_in_full` and `test_a_defaulted_prefix_outlasts_a_retracted_ingest_in_full` in `tests/test_ingest_retractions.py`.
