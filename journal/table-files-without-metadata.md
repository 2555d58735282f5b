# A table's data files were read without their log (N23)

**Found by** a review of the recorded limits, and reproduced by the tester of earlier leads (both models). A directory with the old and
the new file of an Iceberg or DuckLake table gave 10 rows for 5.

**Cause.** A table was recognized only by the metadata above its files. Iceberg's can be elsewhere, and DuckLake and Hive keep theirs in a database.

**Fix.** A Parquet footer with `iceberg.schema` is refused, unless a Delta Lake log lists the file. So are the file names of DuckLake and
transactional Hive. The tests imitate these writers, which were not run. A file without the key, as PyIceberg and Trino can write it, is recognized by that writer's file name together with its field IDs.

**No fix is possible** once such a file is renamed. Its bytes then equal those of a plain table with field IDs, which Thrift and Protocol Buffers converters write.

**Cost.** The files of a table that was only appended to are refused too, since they look the same.

**Tests.** `iceberg` in `tests/test_ingest_readings.py`, and `in_a_database` in `tests/test_ingest_table_formats.py`.
