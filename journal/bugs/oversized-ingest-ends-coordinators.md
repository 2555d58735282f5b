# One oversized ingest ended every coordinator

XS4, found by the tester of the storage fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, an ingest of 19,000 files ended three coordinators in turn.

**Cause.** A failed allocation inside a catalog change [ends the process](exception-leaves-gap-in-catalog-log.md), nothing bounded
a commit's size, and the client repeated the commit at each new leader.

**Fix.** The leader's memory checks, which were added for batches, refuse the request or the commit beforehand. Ingests of 7,000,
8,000 and 9,000 files now succeed, eleven sizes from 9,300 to 20,500 are refused, and no coordinator exits.

**Cost.** The estimate is conservative. The refusal names a sufficient cap.

**Test.** `test_a_refused_ingest_succeeds_under_the_cap_that_the_refusal_names` in `tests/test_leader_limits.py`.
