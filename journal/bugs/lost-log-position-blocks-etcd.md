# After a recovery, a former recorder blocked etcd's next start (PO9)

- **Found by** the tester of the operator's tools (a model).
- **Symptom.** `cluster restart` reported that the logs lack an acknowledged batch, and the advised second recovery deleted new batches.
- **Cause.** The first recovery kept the rolled-back etcd and its cluster ID. A worker that had deleted its commit records still reported their position in the lost log.
  So did a recorder that was down during the recovery.
- **Fix.** The position is deleted with the records, and supervisors count only positions of the newest catalog generation that a worker reports.
- **Cost.** One field in an RPC response.
- **Test.** `test_a_position_in_a_lost_log_blocks_no_start_after_a_recovery`.
