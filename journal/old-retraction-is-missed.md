# A retraction of several files is missed after 256 later ones

**Found by** a review of the journal and the docs (by a model).

**Symptom.** One file of retractions cancels a stored log and other rows. After 256 further ones, `--skip-stored` stores only the log's later rows.

**Cause.** The log of retractions dropped its oldest digests.

**Fix.** They move to numbered pages. A grown file reads the pages that were written since its last version. The files of an ingest share one
`RetractionIndex`.

**Failed attempt.** Each file read all pages since its first version by itself, which the registry tester (a model) found too slow for many logs.

**Cost.** One entry per ingest of retractions. After 5,000 files of retractions, the next ingest of 200 grown logs took 2.5 s instead of 0.1 s.

**Test.** `test_a_retraction_of_two_files_is_noticed_after_hundreds_of_later_ones` in `tests/test_ingest_version_history.py`.
