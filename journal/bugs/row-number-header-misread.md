# A header whose first field is # was confused with a comment (VC1, VC2, VC8)

**Found by** two testers of the client fixes (models). With tabs, such a header was skipped, so the first record became the
header or row numbers became devices. `#,comment` above an edge list became its header.

**Cause.** The separator alone decided. A `#` line with an unnamed field was not considered as a header.

**Fix.** Above two values, the line is a comment unless `--header` is given. There and with tabs, above a first field that counts up, it
needs `--header` or `--no-header`. A `#` line with unnamed fields is a candidate for the header, and an error if that is ambiguous.

**Failed attempt.** Taking any integer for a row number stored an edge list's weights as devices (VC8, tested by
`comment_with_tabs_above_weighted_links`).

**Cost.** With `--header`, a header that starts with a number is refused below a comment with one field fewer.

**Test.** In `tests/test_ingest_misreads.py`, `comment_with_separator_above_links`, `commented_header_with_unnamed_field` and
the three `row_number_field_*` cases failed without the fix.
