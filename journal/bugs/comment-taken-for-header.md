# A comment became the header (XC2)

**Found by** the tester of the client fixes (a model). It came from the fix of NL6, and was never released.

**Cause.** An equal number of fields sufficed.

**Fix.** No field of the comment may contain a space. Above strings, one field or the space as separator is no evidence.

**Cost.** `# site,owner` above a file of only strings is still refused as ambiguous.

**Test.** `comment_above_one_column`, `prose_above_the_header` in `tests/test_ingest_misreads.py` failed without the fix.

This fix was later replaced: see [hash-lines-misread.md](hash-lines-misread.md).
