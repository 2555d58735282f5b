# A recomputed part was exported without verification

A lead of PC1, from the core tester (a model).

**Symptom.** With a planted wrong computation, a sort whose part was computed again exported other records under the first
computation's checksum, with exit 0. `batch repair` also exited 0. No tolerated fault is known to trigger it: segments, shuffle
chunks and spill files have checksums.

**Cause.** The leader verified each task's first report, and discarded later ones.

**Fix.** A sort's stage keeps a hash of each task's report, which holds the part's checksum. A new leader takes the hashes from the
ledger, and a repair from the job's record. An attempt with another report fails, and its worker is quarantined.

A part that was staged before a leader change was [fixed later](staged-part-outlives-its-report.md).

**Other kinds.** Grouped and membership parts at first had no checksum. Now every stage with parts is verified: the worker appends to
the report a checksum of the part's rows and their order, which the leader removes before the plan sees it. A field in each kind's report
was rejected, because a new kind could omit it. So was a hash of the encoded bytes, which depend on the attempt's ID and on block
boundaries. A sort opts out, because its report already has a checksum of its rows.

**Cost.** 4 bytes per streamed part in the job's record, within the unreleased version 4. Version 3 is migrated.

**Test.** `test_recomputed_parts.py`: `a_recomputed_part_with_other_records_is_not_exported`, `a_repaired_part_with_other_records_is_not_exported`,
`other_rows_of_any_job_are_neither_exported_nor_repaired`.
