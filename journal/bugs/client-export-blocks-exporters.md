# Root's client export blocked later distributed exports (VC9)

**Found by** a tester of the client fixes (a model). After root's export without `--distributed`, a distributed export to the same
directory failed with "Permission denied".

**Cause.** A new directory got the exporters' user only if that user owned its parent.

**Fix.** The nearest ancestor that root does not own decides. Its owner can already replace everything below it. Existing
directories keep their owner.

**Limit.** The exporters must be able to enter root's directories, so one created under a umask of 077 needs `chown`. That was
reproduced and left as it is: such a directory cannot be told from one that root closed on purpose, and opening it would expose its files.
The export fails, names the path and keeps the previous one (`tests/test_export_private_directory.py`).

**Cost.** None.

**Test.** `test_exporters_of_another_user_share_the_export_root` in `tests/test_export_limits.py` failed without the fix.
