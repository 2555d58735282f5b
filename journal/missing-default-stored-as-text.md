# `add_column(default=None)` stored the text `None`

LD7, found by the leads tester (a model).

**Symptom.** Every earlier record had `None` in a new string column.

**Cause.** The Python client passed `str(default)` to the program.

**Fix.** `None` and the missing values of NumPy and pandas raise `TypeError`. The string `"None"` is still a value.

**Cost.** None.

**Test.** `python_values: a_missing_default_is_not_stored_as_text`.
