# A decommission removed both copies of a new ingest (OP4)

- **Found by** the operations tester (a model).
- **Symptom.** An ingest uploaded to two workers, and committed after their drain. Both commands exited 0, and the records were lost.
- **Cause.** A drain sees only committed and staged groups, yet a commit counted copies on draining workers. The removal of
  a worker that was down checked nothing.
- **Fix.** Before its commit, a group is durable only on workers that are not draining (`ReplicaMap::is_durable`). That covers
  ingest, job output, rewrites and index shards. The removal checks the segments again, under the lock that appends it, and
  the command drains again if it is refused. Local workers are stopped only after their removal.
- **Cost.** Such a commit waits for up to two more copies. `DELETE /v1/workers/{index}` answers 409 for a dead worker that may
  hold a last copy, or without which fewer than two failure domains remain.
- **Tests.** `test_decommission.py`: `commit_does_not_count_copies_on_drained_workers`, `stopped_workers_with_the_last_copies_are_not_removed`.
