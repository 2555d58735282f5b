# A retraction that 0.4.0 stored counted as an ingest

**Found by** reading, and by the registry tester (both models).

**Symptom.** After the upgrade, `--skip-stored` omitted the first rows of a file that 0.4.0 had retracted. No release had this bug.

**Cause.** The new [events](undone-second-ingest-loses-rows.md) told an ingest from a retraction by its missing `record_count`, which 0.4.0 omits too.

**Fix.** An ingest's event has an explicit mark. A registry that 0.4.0 wrote is now a fixture. It costs nothing.

**Test.** `test_the_files_of_the_previous_release_grow` in `tests/test_upgrade_registry.py`.
