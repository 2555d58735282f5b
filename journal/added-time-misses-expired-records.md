# A bound on a time that was added after an expiry missed the expired records

**Found by** the core tester (a model). After `dataset expire` and `add-column`, a job that bounded the new time counted 2 of 6 records. In the other order it failed, as documented.

**Cause.** Only an expiry recorded the maxima of the secondary times, so the new time had none.

**Fix.** `add-column` records the default of a new timestamp, and the `end_time` that the default of a new `duration_ms` gives.

The first version did so after any `expire`, and a second tester (a model) found jobs refused although no record had expired. It now extends only recorded times.

**Test.** `tests/test_expiry_added_times.py`.

**Cost.** Such jobs now fail until their bound is moved.
