# Slow listing misses partition

PL21, found by the clients tester (a model).

**Symptom.** A reader of `DIR/*/part-*.parquet` that overlaps a replacement can miss a partition without an error.

**Cause.** The replaced version is deleted 100 ms after the exchange. A reader that has opened one of its directories,
and lists it later, gets no entry and no error.

**Fix.** None; the bug is open. A longer grace period only narrows the window, and keeping the replaced version doubles
the space. A reader that takes the names from the manifest is not affected.

**Cost.** None.

**Test.** tests/test_export_order.py has the expected failure.
