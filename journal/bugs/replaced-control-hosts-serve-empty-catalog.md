# Replaced control hosts served an empty catalog (OP3)

**Found by** the operations tester (a model).

**Symptom.** New control hosts that started 5 s before the others listed no datasets and acknowledged ingests. `cluster recover --force`
then advised emptying the workers that held the real history.

**Cause.** Each host's directory carried a marker that let etcd start as a new cluster. Such an etcd counted as verified, and the leader
doubted that for only 5 s. Recovery took any unrelated history for another cluster's.

**Fix.** A deployment has no marker. Empty members start a new etcd only once every worker has answered that it has no commit record. A
new etcd is not verified either, so the leader waits for all workers too, which covers markers written by earlier releases. After a forced
start, two unrelated histories can still meet: recovery then says not to delete either, and how to keep each.

**Also checked.** A local cluster's marker is written once, into the live directory, and is removed when the member serves.

**Cost.** A new cluster serves only once all its workers have answered, or after `cluster recover --force`.

**Tests.** `test_replaced_control_hosts_serve_no_empty_catalog` and `test_the_history_from_before_a_forced_start_can_be_restored`.
