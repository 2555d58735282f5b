# Strings without a header were trimmed (NL10)

**Found by** the second clients tester (a model). `a ` and `a` became one key.

**Cause.** The layout kept the padding that its detection had assumed.

**Fix.** The first row decides, as a header does.

**Cost.** None.

**Test.** `spaces_without_header` in `tests/test_ingest_misreads.py` failed without the fix.
