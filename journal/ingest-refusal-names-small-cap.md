# The cap that a refused ingest named was too small

**Found by** a run of the suite, after the file registry's entries had grown.

**Symptom.** A leader with 32 MiB refused an ingest of 21,500 files and named 192 MiB. With that cap, it named 224 MiB.

**Cause.** The check leaves room for a flush, which takes a sixth of the cap and at most 24 MiB. The named cap included only the current cap's flush.

**Fix.** The named cap includes the largest flush. What is admitted is unchanged, so there is no cost.

**Test.** `leader_limits: a_refused_ingest_succeeds_under_the_cap_that_the_refusal_names`.
