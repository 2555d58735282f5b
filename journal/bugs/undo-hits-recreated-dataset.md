# One undo removed an ingest of a re-created dataset (ST6)

**Found by** the storage tester (a model).

**Symptom.** A client was paused while its undo committed. The dataset was dropped and loaded again, and the resumed
client's repeated request removed the new dataset's ingest. `expire` did the same.

**Cause.** Only `drop` named the dataset's `created_sequence`.

**Fix.** Every dataset command sends `created_sequence` and a random `request_id`. `poll_request` returns the request's
receipt if it has one, and otherwise refuses another instance of the dataset. An HTTP request with neither field may be a
repeat or a new request. If an equal undo or expiry has an uncollected result from a dropped dataset, it fails once with
409; the leader keeps such a result in memory for a day.

**Also checked.** A repeated ingest commit names its upload, which is never reused. `run`, `batch wait`, `batch cancel`,
`batch delete`, `job cancel` and `job delete-output` had the same mistake with run IDs, and now send `submit_unix_ms`.

**Cost.** One more request per command; two for the job commands.

**Tests.** `test_paused_command_spares_a_recreated_dataset` and
`test_request_without_ids_fails_once_if_it_may_mean_a_dropped_dataset` in `tests/test_repeated_dataset_commands.py`;
`test_requests_for_a_deleted_batch_spare_a_later_one_with_its_id` in `tests/test_reused_run_ids.py`.
