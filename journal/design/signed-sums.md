# An ingested `count` could not be summed

A totals export has `count` as `i64`, and a sum needed an unsigned column.

Ingesting `count` as `u64` would refuse a negative net count, and would help neither existing datasets nor the `int64` columns of pandas and
DuckDB. So sums take signed columns: a limb subtracts the encoding of 0, and the highest limb keeps the sign. The limb count follows the
largest magnitude. Summing the encoded words instead would always need 64 bits, and so two limbs for even small counts.

A statistic's `weight` takes the magnitude, and a negative value inverts the record's sign. Accepting only columns whose minimum is not negative
was rejected: one negative count would then fail a nightly job.

**Test.** `tests/test_signed_sums.py`.
