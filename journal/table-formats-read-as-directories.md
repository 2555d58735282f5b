# A table format was read as a directory of files

**Symptoms**, all with exit status 0. A Hudi table gave 8 rows for 5, and an Iceberg table's `data/` 9 for 4. A Delta table that
lacked a file gave 3 rows of 5. Delta files that were named one by one were not checked, and partition values were taken from
directory names, so a table with random prefixes lost `sign=-1`.

**Cause.** The check started from the arguments, and asked only whether each listed file was current.

**Fix.** It starts from each file and directory: `TableResolver` searches their canonical ancestors for a table's root. A Delta
table is then read as its log defines it. Hudi, Iceberg and Paimon are refused, since their logs are Avro, for which Tercet has no reader.

**Rejected.** Keeping the refusal of a Delta table with obsolete files. A missing file can be noticed only with the complete
list, which needs the checkpoint, and with that list a refusal has no advantage over reading.

**Later.** `table-files-without-metadata.md` covers a table whose metadata is not above its files.

**Concatenated Parquet.** The search for a file boundary began at the end of the data that the footer describes. That offset is
relative to the last file, so a longer last file hid the boundary. Earlier files fit in the bytes that the footer does not account
for, so the search now covers that many bytes from the start. It reads as few bytes as before.

**Tests.** `tests/test_ingest_table_formats.py`.
