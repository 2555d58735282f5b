# After a recovery, a stopped worker was taken for an empty one (NO1)

- **Found by** the second operations tester (a model).
- **Symptom.** etcd was lost and recovered while three workers were down. `decommission` then removed them at once, with the only
  copies of 12 groups.
- **Cause.** Only etcd stored the members, and the command took the leader's 404 for a finished drain.
- **Fix.** The catalog stores the members, and a recovery restores them as down. A worker that the leader does not know is
  treated as one that has not reported: every under-replicated group may depend on it.
- **Cost.** After a recovery, the copies of a stopped worker are replaced after the usual grace period instead of at once.
- **Test.** `test_decommission.py`: `stopped_workers_with_the_last_copies_are_not_removed`.
