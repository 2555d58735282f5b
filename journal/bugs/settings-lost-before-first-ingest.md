# Settings were lost with etcd before the first ingest

**Found by** the core tester (a model), as a lead.

**Symptom.** After `storage configure` and a loss of etcd, a cluster that had never had a dataset served with the default settings.
`cluster recover` exited 0 and restored nothing.

**Cause.** Settings do not advance the catalog's `sequence`. `includes_position`, the recovery and the choice of witnesses all treat a
history with `sequence=0` as empty. The command also did not wait for its commit record.

**Fix.** A new change, `StartSequence`, precedes the first settings of such a history, so those three rules apply unchanged. Counting
`StorageSettings` itself would have changed the replay of stored histories. The command waits for its commit record, for up to 1.5 s:
settings must stay changeable while only one failure domain is up.

**Regression (YI5).** With that change on one worker, a new leader accepted no job. A snapshot now ignores it
(`test_settings_on_one_worker_delay_no_job`).

**Cost.** Commit records have version 5. After `storage configure`, a new cluster's first ingest has sequence 2.

**Test.** `test_settings_survive_a_loss_of_etcd_before_the_first_ingest`, formerly an expected failure. `tests/test_upgrade.py` opens
directories of 0.3.0.
