# A failed read of the manifest changes the format of a repair

**Found by** the exports tester (a model).

**Symptom.** The bucket is down for 150 s as `batch repair` starts. The command then replaces the intact CSV export by Parquet, with
status 0. One response with status 403 has the same effect.

**Cause.** `read_published_options` ignores every exception, so the format keeps its default.

**Fix.** A failed read ends the command before it writes anything. `find_original_ids` had the same mistake, which could change the
manifest's IDs.
A malformed manifest is still ignored, and `read_own_manifest` now returns null for an absent directory instead of throwing.

**Cost.** One unreadable manifest ends `batch repair`, `batch wait` and `batch rerun` for all jobs of the batch.

**Test.** `test_a_failed_read_of_the_manifest_does_not_change_the_format` in `tests/test_bucket_requests.py`.
