# A small leader cannot write after a burst (WK5)

**Found by** tester of the documented limits (a model). After a burst from 32 clients, a 32 MiB leader can be unable to write to
etcd until it is restarted.

**Cause.** OpenSSL reports a failed allocation as "internal error" or "CRYPTO lib", which the leader retried as an outage of etcd. It
does not restart while batches run, and none could end.

**Fix.** OpenSSL allocates through a function that counts failures. A call to etcd that fails after one throws `std::bad_alloc`, so
the leader restarts.

**Failed attempts.** With only that, the test crashed the leader: if a thread's error state cannot be allocated, OpenSSL 3.6 reports
that recursively until the stack overflows. The 200th failure in one transfer now calls the termination handler.

**Cost.** None measured.

**Test.** `test_a_leader_restarts_if_tls_has_no_memory_for_a_call_to_etcd` in `tests/test_small_leader.py`. It needs new failpoints.
Bursts against 0.3.0 showed both TLS errors, but not the lasting hang.
