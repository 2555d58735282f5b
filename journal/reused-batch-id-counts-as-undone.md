# A reused batch ID inherits a forgotten undo

**Found by** the spool tester (a model).

**Symptom.** A batch is undone and forgotten. Its ID is reused, and forgotten again. When that file grows, `--skip-stored` says that
its rows were undone, and the advised ingest stores them twice. Release 0.4.0 stores only the new rows.

**Cause.** `make_undo_key` depends only on the ID, and a later ingest with that ID does not clear the entry.

**Test.** `open_registry_finds: a_file_grows_after_its_reused_batch_id_is_forgotten`.

**Open.**
