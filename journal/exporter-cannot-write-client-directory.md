# Open: an exporter cannot write in the client's directory (NO11)

**Found by** the second operations tester (a model). Under the systemd units, `--distributed` into a shared export root fails with
"Permission denied" unless the client runs as `tercet`. It fails visibly, and keeps the earlier export.

**Cause.** The client creates the output and staging directories first, as its own user.

**Fix.** None yet, for lack of time. Letting the exporters create them first would precede the lock that excludes other exports,
so it needs a change to the publishing protocol.

**Cost.** None.

**Test.** `test_exporters_of_another_user_share_the_export_root` in `tests/test_export_limits.py` is expected to fail.
