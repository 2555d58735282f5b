# `set={"site": None}` stores the text `None`

**Found by** the Delta Lake tester (a model).

**How it shows.** `ingest_table` succeeds, and each record has `None` in the string column. 0.4.0 does the same.

**Cause.** `_format_option` formats the values of a mapping without the [check of `add_column`](missing-default-stored-as-text.md).

**Fix.** The values of a mapping pass the same check as a default. NaN is accepted, since the column may be an `f64`. There is no cost.

**Test.** `python_values: a_missing_constant_is_not_stored_as_text`.
