# Slow DNS made `cluster status` show healthy processes as down

**Found by** a tester of the fixes (a model), with lookups of 2 s.

**Cause.** Since the fix of PO10, the lookup counted against each probe's timeout of 1 s.

**Fix.** All names are looked up first, each for up to 8 s.

**Also checked.** One lookup thread per name did not exhaust a small cap. 100 named workers of 32 MiB sorted 6 million records with
lookups of 2 s, and had at most 19 threads each, against 21 without the delay. Larger clusters were not tried.

**Cost.** A name whose lookup never ends delays `cluster status` by 8 s instead of 1 s.

**Test.** `test_slow_control_hosts.py`: `status_shows_healthy_processes_despite_slow_lookups` failed without the fix.
