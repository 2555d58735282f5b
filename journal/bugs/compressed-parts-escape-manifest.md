# Compressed parts escape manifest

PL1, PL6 and PL10, found by the clients tester (a model).

**Symptom.** `ingest` stored a part and its compressed copy, or an earlier export's compressed parts. Another tool's
`_manifest.json` refused a directory.

**Cause.** Every `part-*` file counted as the export's, but only exact part names were compared with the manifest. Every
manifest was parsed strictly.

**Fix.** Each `part-*` file beside an export's manifest must be the only copy of a listed part. Another manifest is
ignored, unless a file beside it starts with `part-` and six digits.

**Cost.** A renamed part is refused while the manifest exists.

**Test.** tests/test_ingest_changed_exports.py.
