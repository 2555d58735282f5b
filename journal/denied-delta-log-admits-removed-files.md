# A denied listing of `_delta_log` admitted removed files (CT3)

**Found by** the clients tester (a model), with MinIO's temporary credentials.

**How it showed.** The credentials' `s3:ListBucket` had an `s3:prefix` condition for one partition of a Delta Lake table. An ingest of that
partition exited with status 0 and no note, and also stored the files that the log had removed.

**Cause.** `ObjectSnapshot::try_request` ignored a denial, so that such credentials can ingest a plain prefix, and `detect_table_format` only listed.

**Fix.** The snapshot remembers denied listings. After one, the detection requests the first commit and `_last_checkpoint`, and likewise the usual object
of Hudi and of Spark streaming. A table that is found so is refused: without the listing, a missing commit and a denied one give the same status,
so the latest version is unknown.

**Limit.** If those objects are denied too, a table gives the same responses as a plain prefix. The ingest then reads the files, with a note.

**Cost.** Up to four HEAD requests for each parent directory whose listing is denied.

**Test.** `test_a_log_is_detected_without_its_listing` in `tests/test_ingest_denied_logs.py`.
