# A leader that had detected a rollback served and deleted batches (OP11)

**Found by** the operations tester (a model).

**Symptom.** `--run-id` replayed a superseded result with exit 0, and `batch delete` succeeded, while `cluster status` showed a refusal.

**Cause.** Each storage route checked the history itself, and the batch routes did not.

**Fix.** The API's fence checks it for every route except `/v1/cluster`, `/v1/storage` and `/v1/recover`. That also covers a history that is
not confirmed yet, and the cancellation of a drain. Batches expire only while the leader serves.

**Cost.** A new leader shows no batch before a worker has confirmed its history.

**Test.** `test_rolled_back_leader_neither_serves_nor_deletes_batches`. `test_stored_sort_aborts_when_a_rollback_is_detected` read its
job's report from the diverged leader, which now refuses.
