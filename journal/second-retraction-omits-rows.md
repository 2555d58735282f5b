# The retraction of a grown successor cancels only its later rows

**Found by** a test of the upgrade (by a model).

**Symptom.** A file is stored, retracted, stored again and then grows. Its retraction with `--skip-stored` counts as the growth of the first retraction, so
the first rows stay, with status 0.

**Cause.** Only a version that was stored in full, directly after the retraction, left a [successor entry](retracted-files.md).

**Fix.** Every later version that starts with retracted records leaves one. It was stored only because the dataset had those records again.

**Cost.** One entry per such version.

**Test.** `test_the_next_version_is_retracted_in_full_after_it_has_grown` in `tests/test_ingest_retractions.py`.
