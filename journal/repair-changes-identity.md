# A repaired incremental export no longer belongs to its batch (US9, N28)

**Found by** the usage tester (a model), and by the independent check of 0.4 (find 6). After the repair of an incremental job, the
manifest had the repair's `batch_id`, each repeat of the night failed, and `batch show` still listed the lost parts. A further repair
could exit with status 1 and name the earlier repair.

**Cause.** A repair that computes a job whole exports under its own IDs, and the original's commands took that for a later export.

**Fix.** The manifest keeps the original's `batch_id` and `job_id`. A manifest with the job's name and `submit_unix_ms` counts as the
job's export, whatever its `export_id`, which also covers the repairs of 0.4.0. The client verifies it without the repair's batch, and
reports its machines to the leader under the original job. The chain of repair IDs is deleted.

**Cost.** None; no format changes.

**Tests.** In `tests/test_export_remedies.py`: `a_repair_restores_every_kind_of_job_with_its_options_and_ids` and
`the_parts_of_a_machine_that_is_lost_after_the_batch_are_restored`, which failed on 0.4.0. `tests/test_repeated_repair.py` now
requires one command to complete the jobs of several earlier repairs, even deleted ones.
