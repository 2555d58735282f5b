# Any ingest replaces the dataset's time zone (LM9, CN4)

**Found by** a limits tester and a clients tester (models).

**Symptom.** Another user's later records were shifted, and a rotated file was stored twice.

**Cause.** Each commit with `--timezone` replaced the remembered zone.

**Fix.** The leader keeps the zone unless the dataset has no records, or the commit replaces the ingest that set it. It
decides before it logs the commit, so older commit records replay as before. The client prints a note if its zone is not
remembered.

**Cost.** Whoever changed a dataset's zone by one ingest must now pass the option each time.

**Test.** `test_a_later_timezone_applies_only_to_its_ingest` in `tests/test_ingest_file_rules.py`.
