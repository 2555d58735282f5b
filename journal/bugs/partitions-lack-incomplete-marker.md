# A replacement in place showed some of the partitions

Found by a developer (a model), while working on PL21.

**Symptom.** During a replacement in place, and after a kill in it until the repeat, DuckDB read `DIR/*/part-*.parquet` without an
error, although parts were missing.

**Cause.** `part-incomplete.parquet` was only in the top directory, which that pattern omits.

**Fix.** Each old and new partition gets the marker before a part changes, and loses it once all parts are in place.

**Not covered.** `*.csv` does not match the marker. No content makes every CSV reader fail. Version 0.4
[covers it](../design/export-pattern-readers.md), and its markers have content.

**Cost.** One empty file and one directory fsync per partition, only in a replacement in place. A reader that skips empty files
ignores the marker. Markers with text filled a tight disk after the commit (WL5).

**Test.** `test_export_readers.py`: `an_unfinished_replacement_in_place_fails_a_reader_of_partitions`.
