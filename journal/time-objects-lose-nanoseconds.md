# Python cut the nanoseconds of an `object` column (CL6)

**Found by** clients tester (a model). `pd.Timedelta(1500)` was stored as 1000.

**Cause.** Arrow infers microseconds for objects.

**Fix.** pandas converts a column of objects or categories that has nanoseconds.

**Cost.** One more pass over such a column.

**Test.** `test_time_objects_keep_their_nanoseconds`.
