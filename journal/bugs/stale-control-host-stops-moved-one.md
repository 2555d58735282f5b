# A control host with its old directory stops a moved one (WO3)

**Found by** tester of the control-plane fixes (a model). After the fix for [two former
hosts](two-former-control-hosts-return.md), the new host's supervisor and coordinator exited when an unmoved host started with its
old directory.

**Cause.** One supervisor with another address for the host sufficed, even against one that agreed.

**Fix.** A supervisor that agrees outvotes one that disagrees, unless that one has a later configuration. A
[first attempt](former-control-host-runs-beside-stale-one.md) only compared addresses.

**Cost.** None.

**Test.** `test_a_control_host_with_its_old_directory_does_not_stop_a_moved_one` in `tests/test_control_move.py`.
