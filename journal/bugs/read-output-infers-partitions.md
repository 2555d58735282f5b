# Read output infers partitions

PL13, found by the clients tester (a model).

**Symptom.** With pyarrow 24, `read_output` of a partitioned sort raised or gained a column.

**Cause.** `pq.read_table` infers Hive partitions from the path.

**Fix.** It uses `pq.ParquetFile`.

**Cost.** None.

**Test.** tests/test_export_order.py, which can show the bug only with pyarrow below 25.
