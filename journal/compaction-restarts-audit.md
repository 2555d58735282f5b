# The audit of a large etcd database never finished (RV6)

- **Found by** the code reviewer (a model).
- **Symptom.** With 8 retained batches of 58 MiB, a restarted member did not serve within 100 s.
- **Cause.** The audit read all chunks of a page at one revision, which the leader compacts every 10 s.
- **Fix.** Chunks never change, so the audit reads them at the latest revision. A mismatch is damage only if the entry that refers to
  them is unchanged. Reads of the leader suspend compaction already. The comparison of keys between members still needs one revision.
- **Cost.** None.
- **Test.** `ValueAuditTest` in `unit/metadata/value_audit_test.cpp`.
- **Script.** It now stops with HTTP 507, because hexadecimal IDs count toward the quota of named batches. It passes if it sends them
  as `request_id` too.
