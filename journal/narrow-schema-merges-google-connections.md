# A schema without addresses makes Google Cloud's connections look equal

**Found by** the readers and disks tester (a model).

**How it shows.** A log has outbound `SRC` entries and unrelated inbound `DEST` entries. With the schema `start_time,dst_port,bytes`, it is refused
as having a connection that two ends report. The first advice, `--skip-type DEST`, omits the inbound traffic. 0.4.0 stores the log correctly.

**Cause.** `FlowMapper::append_reporter` hashes the addresses, ports and protocol of the record. Those that the schema lacks are not selected, and
are 0.

**Test.** `test_google_connections_are_compared_by_fields_that_the_schema_lacks` in `tests/test_open_reader_finds.py`.

**Open.**
