# Lines that start with # lost or invented records (PL2, PL3, PL4, PL5, PL16, PL17)

**Found by** the third clients tester (a model). With exit 0, comments were stored (PL2, PL16) or became the header (PL3), quotes in
comments joined lines (PL4), the first record became the header (PL5), and a record lost its quoting (PL17).

**Cause.** The fixes of CL4, NL6, XC1 and XC2 each guessed in a different place: the splitter, the layout and the row filter. Some
inputs have no right guess: `#alerts,20` is a record in CL4, and `#paris,acme` a comment in PL2.

**Fix.** `classify_line` decides before a line is split, for both the chunker and the decoder. An ambiguous line is an error that
names the edit, and so is an ambiguous header. docs/reference/input.md has the rule. Comments above the header are now counted, and a
repeated `#` header is checked for its order.

**Cost.** Ambiguous files that 0.2.0 guessed right are refused. That outdates one case in each of three scripts: PL2's
`#paris,acme`, which is a record as CL4 requires (`label_like_a_comment`), and XC2's `site,80,443` and PL3's `site 443` (`header_like_prose`).

**Later.** See [record-below-commented-header.md](record-below-commented-header.md) for a first record that looks like a header.

**Test.** In `tests/test_ingest_misreads.py`, these failed without the fix: `comments_in_list`, `comment_above_labels`,
`settings_above_header`, `padded_comment`, `quotes_in_comments_with_tabs`, `header_like_prose`, `comment_like_a_link`,
`label_before_quotes` and `test_quote_in_a_comment_does_not_join_chunks`.
