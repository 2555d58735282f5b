# Compressing a stored file causes the refusal of another

**Found by** the spool tester (a model).

**Symptom.** A stored file is compressed and skipped. A new file that first differs from it in its last row is then refused as a
changed one. Release 0.4.0 stores it.

**Cause.** The version of a compressed copy has `is_last_record_complete` false, although that of its original is true.

**Fix.** The last record of a copy is complete if that of its original is.

**Test.** `ingest_version_history: a_file_differs_from_a_compressed_one_in_its_last_row`.
