# etcd did not start on a learner's log after a restore or a move (PO6, PO8)

- **Found by** the tester of the operator's tools (a model).
- **Symptom.** At another path, etcd exited with "removed all voters". After `--move-control`, it never had a quorum.
- **Cause.** `--force-new-cluster` removes the other members without promoting its own. After a move, the learner also started the one remaining
  voter, which then kept it from becoming the only member.
- **Fix.** `prepare_sole_member_log` appends the member's promotion, which etcd ignores for a voter. The first member of a cold start names no voter unless two have current addresses.
- **Rejected on paper.** Ranking learners last: a learner can have the only current log.
- **Cost.** A cold start on a learner's log with one voter takes 3 s longer.
- **Tests.** `test_a_backup_starts_at_another_path_despite_its_first_member[learner]` and `test_a_member_moves_while_the_first_log_belongs_to_a_learner`.
