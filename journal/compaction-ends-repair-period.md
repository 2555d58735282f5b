# A compaction ends the time in which most exports can be repaired (open)

**Found by** a review of the recorded limits (a model).

**Symptom.** After a compaction, which can start by itself, `batch repair` of an export to a shared directory or a bucket exits with status 1, and advises `batch rerun --current-data`.

**Cause.** Only an export to the machines' own disks holds its snapshot. A compaction replaces the snapshot's segments, which are then collected.

**Not fixed.** These designs were assessed by reading the code, and none was built.

| Design | Assessment |
| --- | --- |
| Every export holds its snapshot for 24 hours. | An expiry or deletion after the night would free no space for a day, and would fail on full disks. |
| A weak hold, which ends when the dataset loses records or a disk is short of space | The most likely fix. The stored summary of a batch has no field for such datasets, and the collector does not know the disks' space. The rewrites also decide by `get_max_held_sequence` what to skip or refuse, so each would have to tell the two kinds of hold apart. |
| Postpone automatic compactions during the repair period. | A dataset that is exported every night would never be compacted, and `dataset compact` would still end the period. |
| Read the current segments, and only the rows of ingests up to the batch's sequence. | Takes no space, but only incremental plans can restrict a scan by sequence, and the parts get other boundaries. |

**Test.** `test_an_export_is_repaired_after_a_compaction` in `tests/test_open_repairs.py` is expected to fail.
