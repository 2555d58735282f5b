# A file with CR line endings and a final LF stored nothing

**Found by** the second clients tester (a model), as a lead. The whole file was its header.

**Cause.** Any LF made LF the line ending.

**Fix.** Trailing white space is ignored for that decision.

**Cost.** None.

**Test.** `carriage_returns_and_final_line_feed` in `tests/test_ingest_misreads.py` failed without the fix.
