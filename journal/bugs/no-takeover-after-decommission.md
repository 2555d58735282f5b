# No standby replaced an isolated leader after a decommission (H7)

- **Found by** the history tester (a model).
- **Symptom.** Nine workers shrank to six, and the leader lost its links to four. No takeover happened in 100 s.
- **Cause.** The majority was taken of the leader's sessions, which included removed workers.
- **Fix.** It is taken of the members that have contacted the leader. A removed worker that still runs reports no silence once it is refused.
- **Cost.** None.
- **Test.** `test_decommission.py`: `standby_replaces_a_leader_that_most_remaining_workers_cannot_reach`.
