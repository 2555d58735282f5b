# A cloned or swapped etcd directory stopped the cluster (OP13)

- **Found by** the operations tester (a model).
- **Symptom.** No leader, no cause in `status`, and `cluster recover --force` timed out.
- **Cause.** The most recent log started under the member ID of another address, so no other member could reach it.
- **Fix.** Such a member names no second voter. A first voter that has none to name for 3 s restarts as the only member, as a backup
  does, and the others join it. Treating the directory as empty was rejected: after a swap that discards the two most recent logs.
- **Cost.** etcd has one voter until the next member has joined.
- **Test.** `test_member_convergence.py`: `the_most_recent_log_belongs_to_another_member`.
