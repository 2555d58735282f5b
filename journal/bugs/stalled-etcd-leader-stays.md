# An etcd leader that could not commit was never replaced (NC8)

- **Found by** the core tester (a model).
- **Symptom.** Nothing committed while the link of the leading member dropped packets above 1,400 bytes.
- **Cause.** Raft heartbeats passed and appends did not, so no follower started an election.
- **Fix.** If a member that was last seen to lead commits nothing for 10 s, including three writes of its supervisor, the supervisor
  suspends it for 3 s, and the others elect a leader. A restart was rejected: a member that is cut off would lose its proof that it has
  every commit.
- **Cost.** An outage of over 10 s with another cause can last up to 3 s longer.
- **Test.** `test_stalled_leaders.py`: `a_leader_that_loses_large_packets_is_replaced[metadata]`.
