# A test's hosts file was briefly empty

**Found by** test auditor (a model), by reading. No failure was seen.

**Cause.** `write_hosts` truncated the file that running servers have as `/etc/hosts`, so a concurrent lookup could fail.

**Fix.** The file has a fixed size and is overwritten in place. A rename would not reach the bind mount.

**Cost.** None.

**Test.** Those of `tests/test_named_hosts.py`, whose assertions are unchanged.
