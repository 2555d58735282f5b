# Python's `set` stored the representation of bytes

**Found by** clients tester (a model). `set={"y": b"ab"}` stored the text `b'ab'`, and `add_column` gave a string column the
hexadecimal digits.

**Cause.** The value went through `str()`, or `hex()` for any type.

**Fix.** Bytes raise TypeError, except as the default of a `bytes` column. `set` does not know the column's type. A Series gets a
TypeError too, instead of an AttributeError.

**Cost.** None.

**Test.** `test_python_stores_no_representation_of_bytes`.
