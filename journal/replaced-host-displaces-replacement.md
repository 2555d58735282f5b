# A replaced host that returned displaced its replacement

NO12, found by an operations tester (a model).

**Symptom.** The two machines' workers and etcd members replaced each other without end.

**Cause.** No process checked that its host name still led to itself.

**Fix.** A server with a host name asks which process answers at its address: directly, and through a coordinator on
another host, because /etc/hosts may map the name to 127.0.1.1. It exits if another process answers. It checks before it
serves, and then at intervals that grow to 30 s, which covers a machine that was only cut off.

**Failed attempt.** The first version believed one coordinator, whose address cache could still lead to the old machine;
the test then saw the replacement exit. Probes now bypass that cache, and any coordinator's confirmation prevails.

**Cost.** Three short connections per process and check. A start waits up to 1 s for each silent coordinator.

**Between two checks.** A machine that returned without restarting displaced its replacement until its next check. The leader now remembers each worker's
last 16 replaced incarnations, and refuses them while the current one is not down. A late heartbeat of a dead process can so delay its successor by one heartbeat timeout.

**Not covered.** A leader that began after the replacement does not know the old incarnation. etcd members have no such check.
[A replacement that is down](replaced-host-runs-without-replacement.md) was covered later.

**Test.** `test_a_replaced_host_that_returns_stops`. It replaces the original script, which expects `cluster up` to
succeed on the old machine.

`a_replaced_host_that_reconnects_does_not_displace_its_replacement` failed without the second fix.
