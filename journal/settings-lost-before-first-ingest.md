# Settings are lost with etcd before the first ingest

A lead of the core tester (a model). Open.

**Symptom.** After `storage configure` and a loss of etcd, a cluster that has never had a dataset serves with the default settings.
`cluster recover` exits 0 and restores nothing.

**Cause.** Settings do not advance the catalog's `sequence`. `includes_position`, the recovery and the choice of witnesses all treat a
history with `sequence=0` as empty.

**Not fixed.** Counting settings in `sequence` would change the replay of stored histories. The alternative is a new field in the stored
position, and new rules in those three places. Neither was implemented. No record is at risk when it happens, since none exists.

**Test.** `test_catalog_recovery.py`: `settings_survive_a_loss_of_etcd_before_the_first_ingest`, an expected failure.
