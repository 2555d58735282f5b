# A repeated header became a record (IN3, NL9)

**Found by** the input tester (a model), and the second clients tester (a model). In concatenated files, a header with a byte
order mark or other quotes became a link. With only string columns, even an identical header or a blank row was stored.

**Cause.** Raw lines were compared, only the first mark was removed, and an all-string schema exempted every row so that exports
could be read back.

**Fix.** A mark is removed from the start of any row. A header is compared by its fields, and the same names in another order are
an error. The exemption now needs a part of an export, or a row that starts with a quote.

**Cost.** An unquoted all-string record that equals the header, or is empty, is skipped and counted.

**Test.** `header_with_byte_order_mark`, `header_with_other_quotes`, `header_among_strings`, `reordered_header` in
`tests/test_ingest_misreads.py` failed without the fix. `StringsKeepSpacesEmptyValuesAndHeaderText` asserted the old behavior,
against the manual; its two rows are now quoted.
