# A host added after a backup undid the restore

NO14, found by an operations tester (a model).

**Symptom.** Three hosts were restored and a fourth, added later, was not. The leader asked for `cluster recover`, which
applied a later drop again.

**Cause.** The documented procedure was incomplete. The later host holds acknowledged commit records, so the cluster
cannot tell this from three hosts with old disks, where it must recover them.

**Fix.** The procedure now erases later hosts, and includes the administrator's directory, which has the only authority
key and the next worker index. No code changed.

**Test.** `test_a_deployment_restores_after_a_host_was_added` follows the procedure. The original script still exits 1,
because it keeps the later host.
