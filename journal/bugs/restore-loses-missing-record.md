# A restore at another path lost a key that one etcd database lacked (VS4)

- **Found by** the second tester of the storage fixes (a model).
- **Symptom.** One bit of a leaf page's element count hid a job's result in one of three databases. `cluster up` deleted the two intact
  ones, and the succeeded job became `aborted`, with a message that blamed the coordinator's memory cap.
- **Cause.** A relocated member starts alone, so its audit has no other member's keys to compare with.
- **Fix.** `cluster up` first reads the three stopped databases. A member that lacks a record which it has applied and not compacted,
  and which both others have, joins as an empty one. The abort message names both causes of a missing result.
- **Left to the [key seals](../design/key-seals.md).** The comparison needs three parsable databases, and both others must have the record. With two, a damaged revision or a missing
  tombstone makes the intact one look incomplete, so a pairwise rule was rejected without being implemented. A member that starts alone
  after `--move-control` is not compared either, since the other databases are on other hosts; `tests/test_control_move.py` shows that.
- **Cost.** A restore at another path reads each database into memory once.
- **Tests.** `tests/test_restore_missing_records.py`.
