# A terminal log with `show lldp neighbors detail` was refused

**Found by** a tester (a model). The error asked for a table, although the log had one.

**Cause.** Every command with `lldp neighbors` had to print a table.

**Fix.** Details are skipped if the log has a table of that device with at least as many entries. Skipping them always would lose
the links of a device that has only details.

**Cost.** Details alone are still refused.

**Test.** `test_details_may_only_repeat_a_table`.
