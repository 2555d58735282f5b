# Appends to a Delta Lake table read each new file once per deleted file

- **Found by:** a registry tester (a model).
- **Symptom:** with 150 deleted and 150 new files without statistics, an ingest took 16 s instead of 0.3 s.
- **Cause:** each deleted file was compared separately.
- **Fix:** `SourceComparison` collects up to 2^21 checksums of deleted files, and then reads each new file once. The same ingest took 1.8 s.
- **Cost:** a sorted copy of those checksums, up to 16 MiB.
- **Test:** `test_the_comparison_with_many_deleted_files_reads_each_new_file_once`.
