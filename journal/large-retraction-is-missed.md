# A large retraction was not attributed to a small file that it cancels

**Found by** a review of the journal and the docs (by a model).

**Symptom.** A retraction of 100,000 rows cancels both rows of a log. When the log grew, `--skip-stored` stored only its later rows.

**Cause.** The registry had 128 of the retraction's records.

**Failed attempt.** `--retract` looked up each of its records as the first record of a stored file. 260,000 records took 60 s beside 100,000 stored files, so it was undone.

**Rejected by reasoning.** A filter of all records grows the registry by over a byte per retraction, for ever. A query of the dataset would let an `ingest` token test
whether it has any record, and takes expired or deleted records for retracted ones.

**Fix.** The lookup is inverted. The leader lists the first record's checksum of every version, shard by shard. A file of over 128 retractions adds each record
that is in this list to its sample. A retraction that cancels a whole file has its first record, so none is missed.

The same model run showed that a later ingest of the whole file ended the effect of such a retraction, even if an undo or a retraction had offset that ingest. It no longer does, also if the log has grown (TF10).

**Cost.** One read of the index per ingest with such a file: 260,000 retractions beside 100,000 files took 1.0 s instead of 0.2 s, on a busy host. The registry grows by 8 bytes
per cancelled file. A log with a constant first row is refused after a large retraction that has this row and equals no stored file.

**Limit.** A retraction that was stored earlier, or under a leader of 0.4.0, has only the sample.

**Tests.** `test_a_retraction_that_is_much_larger_than_the_files_that_it_cancels_is_noticed` and `test_a_retraction_among_other_rows_counts_after_another_ingest_was_removed`
in `tests/test_ingest_version_history.py`.
