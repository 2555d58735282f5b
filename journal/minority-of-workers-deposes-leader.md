# A minority of workers deposes a leader (WS3, WS4, WS5, open)

**Found by** tester of the standby's takeover (a model). After workers were added or removed, a minority that cannot reach the
leader can cause a takeover.

**Cause.** From reading: A standby counts the complaints of removed workers, and trusts outdated worker counts and configurations.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
