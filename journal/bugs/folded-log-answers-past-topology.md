# A folded link log answered for an earlier time (YC2)

**Found by** core tester (a model). After an expiry, `components` with a filter that ends before the watermark succeeded with 0
components.

**Cause.** Folded events have the time 1 ms before the watermark, and only a filter's lower bound was checked.

**Fix.** Any job on a link log fails if a filter compares with an earlier time, unless `allow_expired` is set.

**Failed attempt (YF2).** Checking only the upper bound missed `time < X or src_device = 9`.

**Cost.** Such jobs now fail.

**Test.** `test_a_filter_that_ends_among_folded_events_fails`.
