# A reused batch ID inherits a forgotten undo

**Found by** the spool tester (a model).

**Symptom.** A batch is undone and forgotten. Its ID is reused, and forgotten again. When that file grows, `--skip-stored` says that
its rows were undone, and the advised ingest stores them twice. Release 0.4.0 stores only the new rows.

**Cause.** `make_undo_key` depends only on the ID, and a later ingest with that ID does not clear the entry.

**Fix.** An ingest that reuses the ID rewrites the undo entry with a version, and the leader then applies the undo only to older
entries. An ingest with `--batch-id` makes one more lookup. The undo's own change index is no limit, since a version is written
again when a later one displaces it. [A later fix](reused-batch-id-shares-undo-state.md) covers that.

**Test.** `ingest_repeated_batches: a_file_grows_after_its_reused_batch_id_is_forgotten`.
