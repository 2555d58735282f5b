# A Delta append fails on a file outside its input

**Found by** the ingest tester (a model).

**Symptom.** New partitions are ingested by name, and a record recurs in them. Another partition, which was never ingested, lacks a column. After a stored partition is deleted, the next append exits with 2 and names that other file. A regression of dd269f00.

**Cause.** `remove_recurring_sources` reads the table's other current files and lets their errors escape. `SourceComparison::add_source` catches such errors.

**Fix.** A file outside the input that cannot be read exempts no record.

**Cost.** None.

**Test.** `test_an_append_ignores_an_unreadable_file_outside_its_input` in `tests/test_ingest_delta_reloads.py`.
