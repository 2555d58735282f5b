# A follower stored only the first commit of a large, compacted Delta Lake table (TC9)

**Found by** the clients tester (a model).

**Symptom.** Of 16,390 files, 16,384 were stored in a new dataset, and the others were bad for good.

**Cause.** A rewritten file was accepted only by an ingest that created the dataset.

**Fix.** That ingest records a hash of the table's current files. While they are the same, no stored file has left the table, so the others are accepted.

**Cost.** One entry per table. If the table changes before a follower lists it again and stores the rest, its rewritten files are still refused.

**Test.** `test_a_compacted_table_is_stored_in_several_ingests_until_it_changes` in `tests/test_ingest_delta_reloads.py`.
