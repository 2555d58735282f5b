# A value was skipped as a repeated header (XC3)

**Found by** the tester of the client fixes (a model). `USER` under the header `user` was not stored. It came from the fix of IN3,
and was never released.

**Cause.** Case and order were always ignored.

**Fix.** They are ignored only for several names of at least three bytes each.

**Cost.** None.

**Test.** `value_like_the_header` in `tests/test_ingest_misreads.py` failed without the fix.

The script also expects a row `,` to be stored. The manual skips and counts it as blank, so that part still fails.
