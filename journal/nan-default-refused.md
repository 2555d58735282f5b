# `add_column` refuses NaN as the default of an `f64` column

**Found by** the Delta Lake tester (a model).

**How it shows.** `default=float("nan")` raises `TypeError`, although the column holds NaN and `default="nan"` works. 0.4.0 accepts it.

**Cause.** The [check for missing defaults](missing-default-stored-as-text.md) ignores `type`.

**Proposed fix.** Accept NaN if `type` is `f64`.

**Test.** `test_nan_is_a_default_of_a_float_column` in `tests/test_open_table_finds.py`, an expected failure.
