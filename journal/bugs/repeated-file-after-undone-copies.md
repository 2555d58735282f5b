# A file was stored again after eight undone copies of it (ST9)

**Found by** the storage tester (a model).

**Symptom.** An ingest without a batch ID stored a file that a live ingest already had.

**Cause.** The index kept the latest eight entries of a digest, whether live or undone.

**Fix.** Lookups drop nothing, and a flush drops the entries of undone ingests first. A digest's entries must fit one
page, so more than eight live ones still cannot all be kept. Such a digest stays saturated, and an ingest of it without
an ID is refused.

**Cost.** A flush looks up the ingests of digests with eight entries or more. A file that was live eight times at once
needs `--batch-id` even after all are undone.

**Test.** `test_a_live_file_is_recognized_after_many_undone_copies` in `tests/test_retention_answers.py`.
