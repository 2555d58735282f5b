# A long etcd log blocked every cold start (YO5)

**Found by** operations tester (a model). A cluster with three etcd members and the log of some hours of uptime never started
again, also with `recover --force`. Each supervisor said that no other member answers.

**Cause.** Every status request scanned the last two log files, with two system calls per record. An idle cluster adds about 26
records per second, so the scan came to exceed the request's timeout of 1 s.

**Fix.** `read_raft_log` reads in blocks, and scans a file again only if its inode or change time differs.

**Cost.** None.

**Test.** `tests/test_long_raft_log.py`.
