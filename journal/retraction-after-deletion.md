# The advised retraction left negative records after `dataset delete` (TC5)

**Found by** the clients tester (a model).

**Symptom.** A record was deleted from the dataset and from its log. The retraction of the log's earlier version, which the error advised, stored an unmatched retraction of it.

**Cause.** The advice omitted that a deletion does not filter later ingests.

**Fix.** The error and the manual say to repeat the deletion after the retraction. The catalog keeps no filter that could be applied instead.

**Cost.** None.

**Test.** `test_the_remedy_for_an_edited_file_covers_deleted_records` in `tests/test_ingest_version_history.py`.
