# An exporter cannot write in the client's directory (NO11)

**Found by** the second operations tester (a model). Under the systemd units, `--distributed` into a shared export root fails with
"Permission denied" unless the client runs as `tercet`. It fails visibly, and keeps the earlier export.

**Cause.** The client creates the output and staging directories first, as its own user.

**Fix.** A client that runs as root asks the exporters for their user IDs. A directory, lock file or manifest that it creates gets
its parent's owner, if that is one of those users. That owner could already rename and replace the entry. No group, mode or ACL
changes, and neither does an existing output directory.

**Rejected on paper.** If the exporters created the directories, their umask of 027 would lock out a client that shares only a
group with them.

**Limits.** Any other user cannot change an owner, and still needs permissions from the operator. A directory that an earlier
release created as root needs `chown`.

**Cost.** One more request to each exporter per job, for root.

**Test.** `test_exporters_of_another_user_share_the_export_root` in `tests/test_export_limits.py` failed without the fix.
