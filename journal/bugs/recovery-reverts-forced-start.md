# Recovery reverted the ingests after a forced start (YO1)

**Found by** operations tester (a model). A backup was restored and started with `recover --force` while a recorder was down. When
it returned, the leader refused to serve, and the advised `recover --force` deleted every ingest since the restore, even if the
recorder had no other ingest.

**Cause.** Recovery assumed that a change which one worker's history lacks is only in etcd, and so was never acknowledged.

**Fix.** Recovery keeps the catalog if a running worker has recorded its changes since the fork. If the other history changed
datasets too, it needs `--force`, and names the workers to stop for the opposite choice.

**Failed attempt.** Trusting the workers' state alone kept the catalog although they had just been stopped, so recovery calls one.
A new generation at the forced start was rejected on paper: it would silently discard a returning worker's ingests.

**Second case (YF1).** If etcd was lost too, recovery took the workers' longer history without a message. It now refuses until the
workers of one are stopped (`test_recover_does_not_choose_between_forked_histories_after_a_loss_of_etcd`).

**Regression (YF3).** A history that began on empty disks, even with only a setting, displaced the one with all datasets. The new rule
now needs a common sequence (`test_settings_after_a_forced_start_on_empty_disks_do_not_displace_the_datasets`).

**Cost.** The leader still stops serving until `cluster recover`, which discards batches and their results. `--force` now keeps
the other history than before.

**Test.** `test_recover_keeps_the_ingests_after_a_forced_start`. `test_recover_gives_up_forked_batches_only_when_forced` expected
the old choice, and now checks both.
