# A grown log is stored again if one version came through a pipe (open)

**Found by** the clients tester (a model). `cat log.csv | tercet ingest d -`, 50 more rows and `--skip-stored` gave 250 records for 150, as did the reverse order.

**Cause.** The registry has only the content key of a pipe, and a pipe is compared with no earlier version.

**No fix was tried.** The first order needs a version without a path or size. The second needs the checksums of every possible prefix during the only read.

**Test.** `tests/test_ingest_piped_logs.py`, an expected failure.
