# A header that starts with # was dropped (NL6)

**Found by** the second clients tester (a model). The first record became the header and was lost. With `#,source,target`, row
numbers became devices.

**Cause.** Inference removed all comments before it looked for the header.

**Fix.** A comment directly above the would-be header, with as many fields, is the header unless the row below it evidently is. If
neither can be told, ingest says so. `#` followed by the separator is a field's name.

**Cost.** None.

**Test.** `header_like_a_comment`, `header_like_a_comment_above_strings` in `tests/test_ingest_misreads.py` failed without the
fix. `row_number_field` covers the last case.

This fix was later replaced: see [hash-lines-misread.md](hash-lines-misread.md).
