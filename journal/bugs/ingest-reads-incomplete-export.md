# `ingest` stores an incomplete export

CL9, a lead of the same report, and NL2. Found by the client testers (models).

**Symptom.** After an interrupted replacement in place, `ingest` stored old and new records. A missing part or a CSV part cut
between rows also passed.

**Cause.** The marker was empty, which `ingest` accepts of a part, and the manifest's `parts` were not read.

**Fix.** `check_exported_parts` refuses parts beside the marker, and parts that are missing, unlisted or of another size. Named
files and compressed parts are still accepted.

**Cost.** Edited parts are ingested only once `_manifest.json` is removed.

**Test.** `test_export_directory.py`: `ingest_refuses_a_half_replaced_export`,
`ingest_refuses_parts_that_differ_from_their_manifest`.
