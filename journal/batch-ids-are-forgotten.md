# A batch ID is forgotten after 35 days (K20)

**Found by** a review of the documentation (by a model).

**Symptom.** After 35 days, or 16 million later ingests into its dataset, a repeated batch ID stores its records again.

**Why it stays.** The guarantees and the storage page state both limits wherever they promise that a repeat stores
nothing, and 0.1.0 had the same period. Exact recognition of every ID ever used needs space that grows without bound,
even for a dataset that expiry keeps at a constant size: IDs are arbitrary strings, so no watermark summarizes them, and
a filter with false positives would discard new ingests. `batch_retention_seconds` and `batch_retention_count` raise the
limits, at about 300 bytes on five workers per ingest.

Since 0.4.1, the file registry refuses such a repeat of files; see `files-with-two-meanings.md`.

**Related bugs.** A wrong clock could end the period early; see `wrong-clock-ends-retention.md`. `--retract` of a file
that 0.1.0 converted differently retracts other records; the changelog says to use `dataset undo`.

**Tests.** `tests/test_storage_groups.py` checks the limits, and `tests/test_retention_clock.py` that the period is not
cut short.
