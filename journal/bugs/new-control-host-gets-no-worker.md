# A new control host got no worker (YO7)

**Found by** operations tester (a model). `--move-control` to a new host without `workers=N` gave it no worker, instead of the
documented one.

**Cause.** The move made the host count as known.

**Fix.** The known hosts are listed before the move.

**Cost.** Such a host needs `workers=0` to stay without one.

**Test.** `test_a_new_control_host_gets_the_default_worker`.
