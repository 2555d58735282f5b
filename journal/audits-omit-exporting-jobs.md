# A wrong summary of a grouped job is never audited (N27, open)

**Found by** a review of the recorded limits (a model).

**Symptom.** No input is known that gives a wrong summary. With the planted bug `summary.omit_chunk`, a grouped job exports too few rows on each later night, and no audit notices. For a statistic, an audit does.

**Cause.** An audit compares two reports, and a job that exports rows has only their number there.

**Not attempted.** An audit would have to store or stream both outputs, which takes disk space that no user has asked for.

**Tests.** `incremental_faults: an_audit_deletes_summaries_that_were_computed_wrongly`, and `test_seeded_nights.py`, which compares each night's exports with a plain run's.
Expected failure: `open_jobs: an_audit_finds_a_grouped_jobs_wrong_summary`.
