# A short header is taken for a title (WH3)

**Found by** tester of the remaining leads (a model). A header with two names too few is skipped as a title, and the first record
becomes the header.

**Cause.** Any shorter row above the others counts as a title.

**Fix.** The file is refused if the presumed header may be a record, and a skipped row has the form of a header: single words,
common field names, or a name above numbers. If the presumed header has only text, just the line directly above it counts, and one
uncommon word stays a title, since `fqdn` has the form of `Inventory`.
A `#` line counts if it has several single words, and the presumed header has a number, time or address.

[YI2](title-taken-for-short-header.md) and [YI3](short-header-above-blank-line.md) refined these rules.

**Cost.** `Author,alice` directly above a header of uncommon names is refused if all columns hold text.

**Test.** In `tests/test_ambiguous_input.py`: `a_short_header_is_refused`, and `a_title_is_not_taken` for the titles.

This fix was later replaced: see [../design/lines-above-the-header.md](../design/lines-above-the-header.md).
