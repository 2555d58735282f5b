# `set={"site": None}` stores the text `None`

**Found by** the Delta Lake tester (a model).

**How it shows.** `ingest_table` succeeds, and each record has `None` in the string column. 0.4.0 does the same.

**Cause.** `_format_option` formats the values of a mapping without the [check of `add_column`](missing-default-stored-as-text.md).

**Proposed fix.** Apply that check to the items of mappings and lists.

**Test.** `test_a_missing_constant_is_not_stored_as_text` in `tests/test_open_table_finds.py`, an expected failure.
