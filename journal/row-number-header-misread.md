# A header whose first field is # was confused with a comment (VC1, VC2)

**Found by** two testers of the client fixes (models). With tabs, such a header was skipped, so the first record became the
header or row numbers became devices. `#,comment` above an edge list became its header.

**Cause.** The separator alone decided. A `#` line with an unnamed field was not considered as a header.

**Fix.** The row below decides too: `#` must stand above an integer, and two values are an edge list unless `--header` is given.
A `#` line with unnamed fields is a candidate for the header, and an error if that is ambiguous.

**Cost.** With `--header`, a header that starts with a number is refused below a comment with one field fewer.

**Test.** In `tests/test_ingest_misreads.py`, `comment_with_separator_above_links`, `commented_header_with_unnamed_field` and
the three `row_number_field_*` cases failed without the fix.
