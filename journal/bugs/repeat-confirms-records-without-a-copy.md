# A repeated ingest confirmed records without any copy

ST8 and H11, found by the storage and history testers (models).

**Symptom.** All holders of a merged segment were destroyed. The repeat exited 0 with `duplicate: true`, and jobs
aborted.

**Cause.** `get_ingest_health` took records for stored if their holders were down and a repeat could not replace them.

**Fix.** The repeat waits while a holder has been down for under 5 s, and then fails.

**Also checked.** A repeat whose holders failed between its first request and its commit was also confirmed; it now
fails (no test). The commit of the original upload still returns its receipt.

**Cost.** A repeat fails while all holders are merely stopped, also if the segment only may have its records.

**Tests.** In `tests/test_copy_counts.py`: `test_a_repeat_fails_while_its_merged_records_have_no_copy`.
