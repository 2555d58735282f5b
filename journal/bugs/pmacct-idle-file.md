# A large pmacct file without flows failed the ingest (IN12)

**Found by** the input tester (a model). Sixty pairs of purge markers were refused, and five were not.

**Cause.** Markers were recognized only in files under 4 KiB, and the format's signature needed a flow.

**Fix.** The key `purged_entries` also identifies the format, so the markers are skipped and counted.

**Cost.** None.

**Test.** `pmacct_without_flows` in `tests/test_ingest_misreads.py` failed without the fix.
