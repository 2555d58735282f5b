# A damaged `generation` file outranked two intact etcd logs (PC4)

- **Found by** the second core tester (a model).
- **Symptom.** One inverted bit in a lagging member's file discarded a finished batch, or stopped the other two members.
- **Cause.** The file had no checksum, and the generation ranks before the log.
- **Fix.** It has one, and a damaged file counts as generation 0. The other files were checked: `identity` has a checksum, and `bootstrap` and `relocated` are empty.
- **Cost.** A format change. A released version's file gets its checksum when the member first serves, and is unprotected until then.
- **Tests.** `test_a_damaged_generation_does_not_outrank_recent_logs` and `test_a_lone_member_starts_with_a_damaged_generation`.
