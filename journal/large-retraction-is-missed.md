# A large retraction is not attributed to a small file that it cancels

**Found by** a review of the journal and the docs (by a model).

**Symptom.** A retraction of 100,000 rows cancels both rows of a log. When the log grows, `--skip-stored` stores only its later rows.

**Cause.** The registry has 128 of the retraction's records.

**Failed attempt.** `--retract` looked up each of its records as the first record of a stored file, which fixed this case. But with 3 workers on a busy host,
260,000 records took 0.8 s beside 1 stored file, 8 s beside 10,000 and 60 s beside 100,000, instead of under a second. A limit on the lookups only moved the
bug to larger retractions, so it was undone.

**Open.** These were rejected by reasoning:

- A filter of all records makes the registry grow by over a byte per retraction, for ever, while a record takes about two.
- A query of the dataset is not open to an `ingest` token, and takes expired records for retracted ones.
- A refusal after any large retraction stops ordinary logs.

**Test.** `test_a_file_that_a_much_larger_retraction_has_cancelled_is_not_shortened` in `tests/test_open_spool.py`, an expected failure.
