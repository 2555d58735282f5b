# etcd never started on a log from before `--move-control` (OP14)

- **Found by** the operations tester (a model).
- **Symptom.** The empty second voter exited with "error validating peerURLs". After two moves without a start between them, the log had
  no second voter at all.
- **Cause.** `--initial-cluster` omitted members whose address the layout no longer has.
- **Fix.** It lists the membership of the member that is joined. Without a second voter, the log [restarts as the only
  member](cloned-etcd-directory-blocks-start.md).
- **Cost.** None.
- **Test.** `test_member_convergence.py`: `the_only_log_precedes_a_move`.
