# A backup never started after an interrupted first start (OP12)

- **Found by** the operations tester (a model).
- **Symptom.** With one voter and one learner, etcd never served, and `cluster recover --force` timed out.
- **Cause.** The audit of the voter required an answer from another member, and the learner starts only once the voter serves.
- **Fix.** Only other voters must answer. A `cluster recover` that times out now names the state of each member.
- **Cost.** None.
- **Test.** `test_member_convergence.py`: `a_backup_starts_after_an_interrupted_first_join`.
