# A retraction of several files is missed after 256 later ones

**Found by** a review of the journal and the docs (by a model).

**Symptom.** One file of retractions cancels a stored log and other rows. After 256 further ones, `--skip-stored` stores only the log's later rows.

**Cause.** The log of retractions dropped its oldest digests.

**Fix.** They move to numbered pages. A grown file reads the pages that were written since it was stored.

**Cost.** One entry per ingest of retractions. A grown file costs about 1 KiB of lookups per file of retractions since it was last stored in full, and
before `cluster finalize` per file of retractions of the dataset.

**Test.** `test_a_retraction_of_two_files_is_noticed_after_hundreds_of_later_ones` in `tests/test_ingest_version_history.py`.
