# An undone ingest counts again once it is forgotten (CN18)

**Found by** a clients tester (a model).

**Symptom.** After the retention, a grown file was stored twice.

**Cause.** Only the ingest's record said that it was undone.

**Fix.** An undo also leaves a registry entry, which is never forgotten. It has only the ID, so it also applies to a
later batch with that ID once that is forgotten too.

**Cost.** One entry per undo.

**Test.** `test_an_undo_outlasts_its_forgotten_ingest` in `tests/test_ingest_file_rules.py`.
