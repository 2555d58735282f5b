# A short header is taken for a title (WH3, open)

**Found by** tester of the remaining leads (a model). A header with two names too few is skipped as a title, and the first record
becomes the header.

**Cause.** Any shorter row above the others counts as a title.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `short_header` in `tests/test_ambiguous_input.py`.
