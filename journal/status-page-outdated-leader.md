# The status page showed a role token a leader during an outage of etcd

**Found by** a tester of the status page (a model). It said that the leader is loading the catalog.

**Cause.** It used the last answer to `/control.json`, which a role token cannot refresh without a leader.

**Fix.** Without a current answer, it says that it knows of no leader that serves.

**Cost.** None.

**Test.** `test_a_reader_sees_that_no_coordinator_leads`.
