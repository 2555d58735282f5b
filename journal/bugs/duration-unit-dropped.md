# A duration is stored without its unit (YL3)

**Found by** tester of the clients and connectors (a model). 2 s in a column `rtt_us` became 2, 2000, 2e6 or 2e9, by the array's
resolution.

**Cause.** Only a column that ended in `_ms` was converted. Others got the array's ticks, also in a collector's file.

**Fix.** The last word of the column's name gives the unit. Without one, the duration is refused.

**Cost.** A duration for a column such as `rtt` must be converted to numbers first.

**Test.** In `tests/test_ingest_mapping.py`: `a_duration`.
