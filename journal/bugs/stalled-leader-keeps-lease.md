# A leader that could not serve kept its lease (NC5, NC6)

- **Found by** the core tester (a model).
- **Symptom.** Jobs and ingests hung or failed for as long as the disk of the leader hung, its link dropped large packets, or it accepted
  no connection.
- **Cause.** The lease proved only that one thread could send small requests to etcd.
- **Fix.** The leader stops renewing while a monitored operation has outlasted 60 renewals. Every etcd call is monitored, and so is a
  probe that takes the lock of the catalog and connects to the RPC port of the leader. That was not enough when only the requests of
  clients were large, so the read before each compaction is padded beyond a jumbo frame.
- **Cost.** With standbys, one connection a second, and a failover if the catalog is locked for 15 s for any reason. A failover takes 17
  to 27 s. A hung disk before the catalog is loaded, and a fault of the HTTP port alone, are not probed.
- **Test.** `test_stalled_leaders.py`.
