# An etcd member that could not start lost acknowledged writes (remainder of PO7)

- **Found by** a developer (a model). The member with the only current log had an occupied port, one other was old and the third lagged.
  Those two formed a quorum without `--force`, and served a state without acknowledged keys. A full disk takes the same path.
- **Cause.** After the third exit, the supervisor hid the log 300 ms before it reported the host problem. The others took the directory
  for a damaged one. Each retry, every 30 s or by `cluster recover`, let one more of them start.
- **Fix.** The problem is reported first. The end of a hidden log is reported too, so the others wait only if it is more recent than theirs.
- **Open.** If it is more recent by an uncommitted entry, they wait for its host or for `cluster recover --force`. They cannot tell that
  entry from a committed one that an old directory lacks. This is an expected failure.
- **Tests.** `test_etcd_host_problems.py`: `an_old_and_a_lagging_member_wait_for_one_that_cannot_start` failed without the fix.
