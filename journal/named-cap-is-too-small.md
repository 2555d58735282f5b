# The cap that a refusal names is too small (WK3, open)

**Found by** tester of the documented limits (a model). 100 jobs of 10,000 ranks get "out of memory" under the coordinator cap
that their refusal named.

**Cause.** From reading: The checks run in stages, and planning exceeds the earlier estimates.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
