# A quote in an edge list's comment dropped links (XC1)

**Found by** the tester of the client fixes (a model). It came from the fix of NL7, and was never released.

**Cause.** A comment was split with quotes, so an unbalanced one joined the following lines.

**Fix.** Between spaces, a comment has no quotes.

**Cost.** None.

**Test.** `quotes_in_comments` in `tests/test_ingest_misreads.py` failed without the fix.

This fix was later replaced: see [hash-lines-misread.md](hash-lines-misread.md).
