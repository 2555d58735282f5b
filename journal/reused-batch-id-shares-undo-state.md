# The ingests of a reused batch ID share their undo state

**Found by** the registry tester (a model).

**Symptom.** A forgotten batch ID is reused. If the second ingest is undone, the first one's grown file is reported as undone, and
the advised ingest stores its rows twice; release 0.4.0 stores only the new rows. If the first ingest was undone, its grown file
loses its first rows with status 0, as in 0.4.0. That lasts while the second ingest is remembered, or for good if it displaced the
version.

**Cause.** A version names its ingest only by ID. `find_undo_limit` gives all versions the state of the remembered ingest, and
`append_to_history` gives a displaced version a new change index.

**Fix.** Open. Proposed: apply a remembered ingest's state only to entries from its change index on, and store `is_undone` in a
displaced version.

Not attempted: `IngestRecord` has no change index of its commit, since `mark_undone` rewrites its entry, and `FileVersion` has no
`is_undone`. Both parts of that proposal change a stored format.

**Test.** `open_registry_finds: the_undo_of_a_reused_batch_id_leaves_the_earlier_file_stored`,
`an_undone_file_stays_undone_after_its_batch_id_is_reused`.
