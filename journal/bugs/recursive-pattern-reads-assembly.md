# Recursive pattern reads assembly

PL8, found by the clients tester (a model).

**Symptom.** `DIR/**/part-*.parquet` also matched the parts of an uncommitted or aborted export.

**Cause.** The assembly below `_staging-*` had the final names.

**Fix.** Assembled files are named `_NAME.tmp` until they have left the output directory for the exchange. During that
exchange, a recursive pattern on the parent directory can still match `.exchange-*` if it enters hidden directories.

**Cost.** One more rename per file and one more fsync per partition.

**Test.** tests/test_export_order.py.
