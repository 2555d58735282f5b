# Two former control hosts displaced their successors

- **Found by** a developer (a model). After two `--move-control` without a start between them, both old hosts started first, with their
  old directories. Old and new members then removed each other without end. No rollback or second cluster was seen.
- **Cause.** A host counted as moved only if all supervisors that answer disagreed with it. The two old ones agreed with each other.
- **Fix.** One disagreeing supervisor with a [later configuration](former-control-host-runs-beside-stale-one.md) suffices. The check also precedes a start on the member's own log, not only a rejoin.
- **Cost.** Two new control hosts wait while the third has the old directory.
- **Open.** After two moves, or one and a second fault, a member starts alone, and a key that damage hid in its database is lost. After
  two moves, the intact databases are on hosts that have left. With one move and intact members, the audit restores the key.
- **Tests.** `test_control_move.py`. The first test failed without the fix; the hidden key is an expected failure.
