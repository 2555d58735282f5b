# Arrow files from Polars were refused (NL16)

**Found by** the second clients tester (a model). They were called corrupt.

**Cause.** A file was read as a stream, and Polars writes no continuation marker before its leading schema.

**Fix.** A file is read through its footer, by Arrow's file reader.

**Cost.** None.

**Test.** `arrow_file_without_leading_marker` in `tests/test_ingest_misreads.py` failed without the fix.
