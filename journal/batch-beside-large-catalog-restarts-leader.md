# A large batch beside a large catalog restarts a capped leader (N32)

**Found by** a developer (a model), from the limits of [the catalog check](catalog-outgrows-capped-leader.md).

**Symptom.** Under 32 MiB, with 20 flow datasets, batches of 400 and 500 jobs beside ingests restarted the leader three times in 20 s.

**Cause.** The catalog and the batches were each admitted against the whole cap.

**Fix.** Admission leaves three times the catalog's estimated size to it. A catalog beyond a lowered cap counts as a full one.
Ingests are not checked against the running batches, since a batch would then fail them.

**Cost.** A full catalog leaves a seventh of the memory to batches, so some that ran without a checkpoint meanwhile are now refused.

**Test.** `catalog_memory: large_batches_beside_a_large_catalog_restart_no_capped_leader`.
