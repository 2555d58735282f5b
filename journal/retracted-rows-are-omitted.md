# The next version of a retracted file loses its first rows (N3, N54)

**Found by** a review of the journal and the docs (by a model).

**Symptom.** `--skip-stored` and `--follow` stored only the added rows. A plain ingest refused the file if several files
had retracted it, or after `add-column`.

**Cause.** Only a plain ingest looked for a retraction, and only for one file with exactly the stored records.

**Fix.** Every ingest applies rule 3 of `docs/ingest.md`. A log of the last 256 files of retractions attributes any
consecutive run of them by its additive checksum, under each schema. Other retractions are attributed by 128 sampled
records: if those that touch a file are large enough to cancel it, it is refused. Refusing after every unattributed
retraction was rejected, since it stops ordinary logs. So a [much larger retraction](large-retraction-is-missed.md) can still be missed.

**Cost.** About 1 KiB in the registry per file of retractions. Their commits exclude each other.

**Test.** `tests/test_ingest_retractions.py`, and `test_one_retraction_cancels_two_files` in
`tests/test_ingest_file_rules.py`.
