# After an undo, the complete file loses its first rows (US2)

**Found by** a usage tester (a model).

**Symptom.** 20 of 30 rows were stored, with exit status 0.

**Cause.** `--skip-stored` ignored the undo, and the registry had only the last batch of a grown file.

**Fix.** The registry keeps every version, with the number of records that its ingest omitted. The live versions must
cover the omitted records. Otherwise the file is refused, since the undo may have meant either the rows or the
truncation.

**Cost.** `FileVersion` has five fields of feature version 7. Before `cluster finalize` they are not stored, so hosts,
inodes and the undo of an earlier part of a log go unnoticed, as they do for entries of 0.4.0. A grown file costs one
lookup per stored version with its first record.

**Test.** `test_the_undone_part_of_a_log_is_named` in `tests/test_ingest_file_rules.py`.
`tests/test_ingest_spool_model.py` has random histories.
