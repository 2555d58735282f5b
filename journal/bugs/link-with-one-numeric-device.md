# A link with one numeric device failed the ingest (IN11)

**Found by** the input tester (a model). The manual says that such a row is skipped.

**Cause.** Only string devices were checked.

**Fix.** Devices of every type are, in text and in typed files.

**Cost.** One more check per row of a numeric edge list, not measured.

**Test.** `link_with_one_numeric_device`, `link_with_null_device` in `tests/test_ingest_misreads.py` failed without the fix.
