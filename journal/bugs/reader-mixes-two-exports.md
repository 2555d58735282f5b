# A reader mixes two exports

K12. Found by a developer (a model), as a documented limit.

**Symptom.** A reader that overlapped a replacement got 16,384 old and 83,376 new rows without an error.

**Cause.** Both exports had the same file names.

**Fix.** A name ends in a hash of the export ID, so the overlapping reader fails on a missing file. This also holds for a
replacement in place and on a machine with stale files. Adding the key only when an export replaces another was rejected: a
program with fixed names would work on the first night and break on the second.

**Cost.** Programs that build names such as `part-000000.parquet` must use `part-*` or the manifest. Exports with the old
names are still verified, ingested and replaced.

**Test.** `test_export_directory.py`: `two_exports_share_no_part_name`.
