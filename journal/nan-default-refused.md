# `add_column` refuses NaN as the default of an `f64` column

**Found by** the Delta Lake tester (a model).

**How it shows.** `default=float("nan")` raises `TypeError`, although the column holds NaN and `default="nan"` works. 0.4.0 accepts it.

**Cause.** The [check for missing defaults](missing-default-stored-as-text.md) ignores `type`.

**Fix.** NaN is a missing value only for the other types. There is no cost.

**Test.** `python_values: nan_is_a_default_of_a_float_column`.
