# After a change of the encoding, a late partition was written as Parquet

**Found by** the incremental tester (a model): IC3.

**Symptom.** After a Parquet night, a night with `--format csv` had a Parquet file named `.csv`. With `--addresses text`, one file had binary addresses.

**Cause.** The earlier files counted as missing, but their days stayed kept, and accepted late rows because the *previous* manifest was
Parquet. A merge always writes Parquet with binary addresses.

**Fix.** A manifest of another encoding is no previous export, both at the submission and at the composition. If a job was planned for
another directory, and has late rows that this one cannot merge, their days are sorted again. The manifest's checksum now covers
`addresses`, so a manifest that a client of 0.4.0 wrote never matches.

**Cost.** None: all files had to be written again anyway.

**Tests.** `test_a_late_partition_has_the_new_encoding` and `test_a_batch_that_was_planned_for_parquet_files_is_exported_as_csv` in
`tests/test_kept_work_identity.py`.
