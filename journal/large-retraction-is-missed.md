# A large retraction is not attributed to a small file that it cancels

**Found by** a review of the journal and the docs (by a model).

**Symptom.** A retraction of 100,000 rows cancels both rows of a log. When the log grows, `--skip-stored` stores only its later rows.

**Cause.** The registry has 128 of the retraction's records.

**Fix, in part.** `--retract` looks up each of its records as the first record of a stored file, and writes an entry if it also has that file's last record. It omits
that if it cancels exactly one stored file.

**Cost.** One lookup per record and schema. With 3 workers on a busy host, 260,000 records took 0.8 s beside 1 stored file, 8 s beside 10,000 and 60 s
beside 100,000. So an ingest makes at most 262,144 lookups, and `--skip-stored` and `--follow`, which may run twice a minute, make none.

**Open** for those, for larger retractions, for a pipe and for files with a `sign` of -1. These were rejected by reasoning:

- A filter of all records makes the registry grow by over a byte per retraction, for ever, while a record takes about two.
- A query of the dataset is not open to an `ingest` token, and takes expired records for retracted ones.
- A refusal after any large retraction stops ordinary logs.

**Tests.** `test_a_much_larger_retraction_cancels_a_file` in `tests/test_ingest_version_history.py`, and the expected failure in `tests/test_open_spool.py`.
