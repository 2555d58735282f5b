# A paused etcd member and an empty one served a rollback (PO1)

- **Found by** the tester of the operator's tools (a model).
- **Symptom.** With one emptied disk and no `--force`, a job omitted an acknowledged ingest, and the next ingest reused its sequence number.
- **Cause.** A member that had served after another's supervisor refused connections claimed to have every commit. Both survivors held that claim,
  so either could restart the third while the other was paused. A firewall can also refuse connections to a process that runs.
- **Fix.** The claim is deleted, with the continuity that the leader derived from it. So is the same claim of the first member of a cold start,
  whose supervisor can miss a whole quorum while it is paused.
- **Cost.** After two members were down, both must return, or `cluster recover --force` must run. The leader then waits for all recorders,
  so [a restart while a rack is down](dead-recorder-blocks-restart.md) needs `--force` again.
- **Tests.** `test_a_paused_survivor_and_an_empty_member_wait_for_the_third`. Two tests required the unsound rule. They became
  `test_a_member_that_outlived_both_others_is_forced_to_serve_with_one_of_them` and `test_one_surviving_member_does_not_prove_continuity`.
- **Script.** Its first variant now needs `cluster recover --force` before its second ingest, as the new test has.
