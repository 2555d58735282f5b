# A worker that reported late kept released output

**Found by** lead developer (a model). `test_net_compaction_leaves_no_sorted_copy_after_a_failure[crash]` failed once on a loaded
host. One worker had reported to the new leader 0.6 s after the others, and kept its copy of the sorted output.

**Cause.** The leader forgot a group once it had deleted the copies that it knew. A copy that was reported later looked like
uncommitted output, which is kept for `orphan_grace_seconds` and then quarantined for a day.

**Fix.** Collecting a group of known origin marks its upload as recently closed, so files that are reported within a minute are
deleted. Later ones take the slow path, as before.

**Cost.** None.

**Test.** `test_a_worker_that_reports_late_to_a_new_leader_deletes_released_output` in `tests/test_storage_safety.py`.
