# `recover --force` timed out if a lost control host's name did not resolve (YO4)

**Found by** the operations tester (a model), with one control host lost and the etcd directory of a second empty.

**Cause.** An empty etcd 3.4.16 resolves every member's peer URL before it joins, and exits if one lookup fails.

**Fix.** If the next voter would start empty and a member's name does not resolve, the most recent log restarts as the only member, and
the others join it as learners. A member that lost its quorum while running stops first, so the rules of a cold start apply.

**Cost.** None otherwise. At first only the host with the most recent log resolved the names, so a name that failed only on the empty member's
host still blocked the join. That member now resolves them too, and reports a failure in its status until its next start.

**Test.** `test_a_forced_recovery_restores_an_empty_member_while_a_lost_host_has_no_address` in `tests/test_named_hosts.py` failed without the fix.

The second case is `test_a_forced_recovery_restores_an_empty_member_that_alone_cannot_resolve_a_lost_host`.
