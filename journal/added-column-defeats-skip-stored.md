# Across an add-column, --skip-stored stores a file twice (CO3)

**Found by** core tester (a model).

**Symptom.** `ingest FILE --batch-id ID` starts, `dataset add-column` runs, `ingest FILE --skip-stored` starts, and the
two ingests commit in that order. Both succeed, and the file's records are stored twice. Without the added column, the
second ingest skips the file.

**Cause.** An ingest with a new `--batch-id` may commit with its earlier schema, and so writes that schema's registry
keys. The second ingest's guard has only the keys of the current schema (`make_guard` in
`src/cli/files/ingest_files.cpp`), and `may_miss_repeat` (`src/coordinator/storage/ingest_service.cpp`) checks only the
opposite order.

**Test.** `test_skip_stored_detects_a_commit_with_the_previous_schema` in `tests/test_ingest_dataset_races.py`.

**Fix.** An ingest with a batch ID has a guard too, so `may_miss_repeat` makes it start again with the current schema.
