# Manifest removal keeps apostrophes

PL18, found by the clients tester (a model).

**Symptom.** After the advised removal of a CSV export's manifest, `-` was stored as `'-`.

**Cause.** Only the manifest enabled the removal of formula guards.

**Fix.** The removal is also the default if every input file has a part's name with an export key. For other names, such
as those of 0.2.0, the error now advises `--remove-apostrophes`.

**Cost.** None.

**Test.** tests/test_ingest_changed_exports.py.
