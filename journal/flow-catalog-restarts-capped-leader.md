# Daily flow ingests restart a capped leader before it refuses them (LA3, open)

**Found by** the final tester (a model).

**Symptom.** With `--coordinator-memory 32MiB`, the leader restarts after 23 or 24 datasets of 64 days, and refuses ingests only from 29 on.
Before [the catalog check](catalog-outgrows-capped-leader.md), the first restart came after 26 or 27. No ingest failed from a restart.

**Cause**, by reading only. `kCatalogMemoryFactor` is too low for narrow datasets, and `append_checkpoint` reserves more than the estimate.

**Not tried.** A factor of 7 would refuse at about 21 datasets, and lower the limit of every other catalog by 30%.

**Test.** Expected failure: `open_catalog_memory: daily_flow_ingests_restart_no_capped_leader`.
