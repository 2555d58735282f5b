# Daily flow ingests restart a capped leader before it refuses them (LA3)

**Found by** the final tester (a model).

**Symptom.** With `--coordinator-memory 32MiB`, the leader restarted after 23 or 24 datasets of 64 days, and refused ingests only from 29 on.
Before [the catalog check](catalog-outgrows-capped-leader.md), the first restart came after 26 or 27.

**Cause.** The estimate counted 64 bytes for an entry of the ingest index and 32 for a group, which measure 140 and 230. The checkpoint was
therefore 1.14 times the estimate, outgrew its buffer of 1.125 times, and the reallocation needed three times its size.
The first guess, that the factor of 5 was too low, was wrong.

**Fix.** The estimate encodes the first eight elements of each list, and covers the workers and the stored output too.

**Cost.** 32 MiB now refuses the 25th such dataset.

**Test.** `catalog_memory: daily_flow_ingests_restart_no_capped_leader`.
