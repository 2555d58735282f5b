# A commit counted a quarantined copy

ST5, found by the storage tester (a model).

**Symptom.** The scrubber quarantined a copy during a long ingest. The ingest was acknowledged with one copy, and the
leader listed two.

**Cause.** The leader applied the client's receipt over the worker's newer report.

**Fix.** A receipt carries the change count of the worker's store, and each report says how many changes it covers. A
receipt counts only if no later change has been reported, and never for a copy that is partial. Remembering absences in
the leader would not have survived a failover.

**Also checked.** Rewrites, stored job output and index files use the same `stage_group`.

**Cost.** Eight more bytes per receipt on the wire. Receipts are not stored.

**Tests.** In `tests/test_copy_counts.py`: `test_the_receipt_of_a_quarantined_copy_does_not_count`, with and without a
new leader.
