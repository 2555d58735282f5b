# Deleted records remain elsewhere, and a browser trusts the authority for any site (N49)

**Found by** a review of the recorded limits (a model).

**Deleted records.** `dataset delete` changes the dataset. A batch's snapshot keeps the old files, since its rerun must read the same records. The command counts those batches and names one with the command that releases it.
Once that is deleted, no file of any worker has the record. Exports, stored outputs and results are answers for earlier snapshots, and `docs/changes.md` says that they stay. The command does not list them.

**The authority.** Only its own key can certify another site, and neither a deployed host nor a role has that key. The certificates that they do have cannot sign.
Name constraints were rejected: the authority also certifies the hosts that are added or moved later, whose names are unknown at its creation. So the administrator's key remains trusted for any site, and `docs/interfaces.md` advises a separate browser profile.

**Tests.** `dataset_changes: deleted_records_leave_the_disks_with_the_batch_that_the_deletion_names` and `role_limits: only_the_authoritys_key_can_certify_another_site`.
`permissions: a_directory_gives_no_access_to_etcd` and `test_deployment.py` check who gets the key.
