# Rows that start with # were dropped without a count (CL4)

**Found by** the clients tester (a model). With `--no-header`, the labels `#alerts` and `#1 uplink` were not stored.

**Cause.** Every headerless file had comments, as edge lists do.

**Fix.** A complete row is a record if its first field is a string column other than a device. Outside collectors' files, every
comment is counted as skipped.

**Cost.** None.

**Test.** `label_like_a_comment`, `comment_in_edge_list` in `tests/test_ingest_misreads.py` failed without the fix.

This fix was later replaced: see [hash-lines-misread.md](hash-lines-misread.md).
