# One control host with old credentials failed every command (YO2)

**Found by** the operations tester (a model). The host had missed a rotation, and another coordinator led.

**Cause.** The client threw `kUnauthenticated` without trying the other coordinators. The test then showed the same mistake in
workers, which never reached the leader.

**Fix.** Both try the next coordinator. The client fails once a majority of the coordinators has rejected it.

**Cost.** With wrong credentials and two of three coordinators down, a command fails after 60 s instead of at once.

**Test.** `test_a_coordinator_and_an_exporter_with_old_credentials_are_skipped` in `tests/test_partial_start.py` failed without the fix.
