# An empty first batch determines the schema (YL4)

**Found by** tester of the clients and connectors (a model). In a filtered Arrow scan, addresses became strings, and device names
were refused as `u64`.

**Cause.** Inference sampled the first batch, even without rows.

**Fix.** Leading empty batches are skipped. A file with only those counts as empty, so the next file gives the schema. Parquet was
not affected.

**Cost.** None.

**Test.** In `tests/test_ingest_mapping.py`: `empty_batches`.
