# A restored Delta Lake file is added to the batch that replaced it

**Found by** the Delta Lake tester (a model).

**How it shows.** A table is ingested, compacted or overwritten, and ingested with `--replace`. After a RESTORE of the first version and an append, a
plain ingest exits with status 0 and stores the first rows again. 0.4.0 does the same.

**Cause.** `check_files_not_grown` exempts any file whose path the registry knows, also if its batch was replaced. The leader accepts a repeat of
such a batch.

**Proposed fix.** Exempt a path only if `may_have_live_records` holds for it.

**Test.** `test_a_restored_file_is_not_added_to_its_replacement` in `tests/test_open_table_finds.py`, an expected failure.
