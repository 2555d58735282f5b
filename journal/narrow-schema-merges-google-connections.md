# A schema without addresses makes Google Cloud's connections look equal

**Found by** the readers and disks tester (a model).

**How it shows.** A log has outbound `SRC` entries and unrelated inbound `DEST` entries. With the schema `start_time,dst_port,bytes`, it is refused
as having a connection that two ends report. The first advice, `--skip-type DEST`, omits the inbound traffic. 0.4.0 stores the log correctly.

**Cause.** `FlowMapper::append_reporter` hashes the addresses, ports and protocol of the record. Those that the schema lacks are not selected, and
are 0.

**Fix.** The mapper selects those of the five fields that no column reads, and uses them only for the comparison. Binding them like columns would
skip or refuse rows for values that are not stored. Zeek's comparison includes `uid`, so it does not have the mistake.

**Cost.** A narrow schema decodes up to five more fields of a Google Cloud log.

**Test.** `test_google_connections_are_compared_by_fields_that_the_schema_lacks` in `tests/test_ingest_readings.py`.
