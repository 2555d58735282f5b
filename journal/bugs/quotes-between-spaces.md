# Space-separated text ignored quotes (NL7)

**Found by** the second clients tester (a model). `"core 1" "edge 2"` became a link between `"core` and `1"`.

**Cause.** That separator had a splitter without quotes.

**Fix.** It uses the same quote scanner as the others.

**Cost.** Space-separated rows are split without vector instructions; not measured.

**Test.** `quotes_between_spaces` in `tests/test_ingest_misreads.py` failed without the fix.
