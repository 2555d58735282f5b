# The ingests of a reused batch ID share their undo state

**Found by** the registry tester (a model).

**Symptom.** A forgotten batch ID is reused. If the second ingest is undone, the first one's grown file is reported as undone, and
the advised ingest stores its rows twice; release 0.4.0 stores only the new rows. If the first ingest was undone, its grown file
loses its first rows with status 0, as in 0.4.0. That lasts while the second ingest is remembered, or for good if it displaced the
version.

**Cause.** A version names its ingest only by ID. `find_undo_limit` gives all versions the state of the remembered ingest, and
`append_to_history` gives a displaced version a new change index.

**Fix.** Once a dataset has forgotten an ingest, each ingest with `--batch-id` writes a *reuse* entry: the change index at which each earlier use of the ID
ended, and whether that was undone. The leader returns an older version without an ID, or with one that is always undone, so the state survives a
displacement. No stored type changes.

**Failed attempt.** With only the leader doing so, the reusing ingest itself displaced an earlier version under its ID. The client now does the same first.

**Cost.** One entry per such ingest, and one more lookup per batch ID in a read of the registry. Errors call an earlier use "an earlier batch". An ID is
refused after 256 alternations between undone and live uses. A reuse by an earlier client is not separated.

**Test.** `ingest_version_history: each_ingest_of_a_reused_batch_id_has_its_own_undo`.
