# Numbers were rounded into f64 (CL19)

**Found by** the clients tester (a model). 9007199254740993 became ...992, and inference merged two times that differ by a
nanosecond.

**Cause.** Only integers were checked, and only under an inferred schema.

**Fix.** A value counts as rounded unless the double, printed with as many digits, gives the same digits. That is an error for any
integer, and for a fraction in an inferred column. Comparing only with the shortest form was rejected, since `%.17g` and
`numpy.savetxt` print more digits.

**Cost.** None.

**Test.** `rounded_integer`, `rounded_fraction`, `rounded_decimal` in `tests/test_ingest_misreads.py` failed without the fix.
