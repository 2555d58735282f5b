# The rerun that a job's error advises is incomplete

**Found by** a developer (a model), on following each remedy literally.

**Symptom.** A job that a new leader could not resume, or whose repair had other boundaries, advised `tercet batch rerun` without the batch's ID or `--output`. With only the ID added, the rerun replaced no export.

**Cause.** Each message had its own text.

**Fix.** `format_rerun_command` names the batch, `--only NAME` for a repair, and `--output DIR` for a batch that had it.

**Test.** The tests named `the_advised_*` in `tests/test_export_remedies.py`.
