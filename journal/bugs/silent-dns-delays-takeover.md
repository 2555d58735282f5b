# Silent DNS for a dead leader's name delayed the takeover (PO10)

**Found by** operations tester (a model). A standby took over in 1 s, but workers and clients reached it 20 to 60 s later.

**Cause.** `getaddrinfo` ran on the calling thread, outside its timeout and stop token.

**Fix.** One thread per name does the lookup, and a connection waits for it within the call's limits. While a refresh takes over
250 ms, the expired address is used, so slow DNS does not fail calls with short timeouts. The script now takes 3 s, and its control 2 s.

**Also checked.** Listeners and the probes for a replaced host still wait for a whole lookup: they need the current address.

**Cost.** A first lookup that outlasts a call's timeout fails that call; its retry uses the result. Under slow DNS a moved host is
unreachable for one more lookup.

**Test.** `test_named_hosts.py`: `silent_dns_for_a_dead_leader_does_not_block_the_takeover`.
