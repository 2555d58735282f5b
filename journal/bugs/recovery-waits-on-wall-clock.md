# A second recovery waited on the wall clock (K24)

**Found by** a review of the journal (a model).

**Symptom.** By reading only: a concurrent `cluster recover` could wait too long after the clock was set back.

**Cause.** `std::timed_mutex` converts its deadline to wall time in this toolchain.

**Fix.** The request tries the lock once and answers "not finished". The client repeats it anyway. No other timed mutex exists.

**Cost.** None.

**Test.** `test_no_mutex_wait_uses_the_wall_clock` checks the server's imports, since a test may not set the host's clock.
