# A repair kept an older export (XC6)

**Found by** the tester of the client fixes (a model). It exited 0 with the previous night's rows in place. It came from the fix
of CL11, and was never released.

**Cause.** Any other export counted as a replacement.

**Fix.** Only that of a later batch does, as the manual says.

**Cost.** A repair also replaced an earlier job that was exported later, until [the next fix](repair-reverts-later-export.md).

**Test.** `test_a_repair_replaces_an_older_export` in `tests/test_export_repeats.py` failed without the fix.
