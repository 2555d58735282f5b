# `cluster recover` never ended after a rollback of three etcd members (OR5)

- **Found by** the operations tester (a model). The command timed out after 60 s, also with `--force`.
- **Cause.** The first member started before the workers answered. The second then got their evidence against that log, and was blocked. The first
  and the third did not count as waiting, so the command saw a majority that was still starting.
- **Fix.** A running member whose named voter has rejected its log reports that it waits, with the voter's reason. The third member then waits too.
- **Rejected.** Restarting the first member to decide again would loop if only the second reaches the workers.
- **Also checked.** By reading: `--force` already reaches a voter that is blocked for an unconfirmed log, and one with a host problem is replaced by another.
- **Cost.** None.
- **Test.** `test_recover_ends_if_the_workers_answer_after_the_first_old_member_has_started` in `tests/test_start_order.py`.
