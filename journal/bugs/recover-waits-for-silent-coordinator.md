# `cluster recover` waited 60 s for a silent coordinator

**Found by** an operations tester (a model), as a lead: `recover --force` took 79 to 86 s.

**Cause.** The recovery request, with its timeout of 60 s, was also the one that searched for the leader.

**Fix.** A request with the usual timeout of 3 s finds the leader first.

**Cost.** One request.

**Test.** `test_slow_control_hosts.py`: `recover_does_not_wait_for_a_silent_coordinator` failed without the fix.
