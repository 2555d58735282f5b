# An export with a sum could not be ingested (CL26, IN15)

**Found by** the clients tester (a model) and the input tester (a model). Its manifest's decimal column was refused, even with
`--schema`.

**Cause.** No dataset can hold that type.

**Fix.** A sum becomes `u64`. A negative one is an ordinary out-of-range error, and `--schema` can name `i64`. Choosing `i64`
first failed, because the copy's column could not be summed again.

**Cost.** None.

**Test.** `test_export_with_sums_is_ingested` in `tests/test_ingest_misreads.py` failed without the fix.
