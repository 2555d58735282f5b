# One full etcd disk blocked a cold start (PO7, partly open)

- **Found by** the tester of the operator's tools (a model), in 4 of 9 runs.
- **Symptom.** The member became one of the first two voters, and exited while the third rejoined. Nothing served until its disk had space.
- **Cause.** Free space was checked only after an exit, or before discarding a log.
- **Fix.** A supervisor checks its host when it starts. A member with a problem ranks last among equal logs, and is the last choice for the second voter.
  It is not barred, because etcd often runs on its own log with less space than the check requires.
- **Remainder.** If its log is more recent than both others, it must still start first. It can then [exit during the rejoin](full-disk-during-rejoin-stops-etcd.md), or [not start at all](member-that-cannot-start-loses-writes.md).
- **Cost.** One temporary allocation of 144 MiB per start.
- **Test.** `test_a_member_with_little_free_space_joins_last_at_a_cold_start`.
