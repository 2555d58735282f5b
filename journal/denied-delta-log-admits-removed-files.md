# A denied listing of `_delta_log` admits removed files (Open)

**Found by** the clients tester (a model), with MinIO's temporary credentials.

**How it shows.** The credentials' `s3:ListBucket` has an `s3:prefix` condition for one partition of a Delta Lake table. An ingest of that
partition exits with status 0 and no note, and also stores the files that the log has removed. That happens even if they may read the log's objects.

**Cause.** `ObjectSnapshot::try_request` ignores a denial, so that such credentials can ingest a plain prefix, and `detect_table_format` only
lists. A request for the first commit or for `_last_checkpoint` would show this table. If those are denied too, the evidence is missing.

**Test.** `test_a_denied_listing_of_a_delta_log_admits_no_removed_file` in `tests/test_open_client_finds.py` is an expected failure.
