# A reordered # header below a plain header swapped columns (VC3)

**Found by** a tester of the client fixes (a model). `# size,port` was skipped as a comment.

**Cause.** Its order was checked only if the first header had a `#` too.

**Fix.** It is checked below any header, also with quotes, several `#` or short names.

**Cost.** None.

**Test.** In `tests/test_ingest_misreads.py`, `commented_header_below_plain_header` failed without the fix.
