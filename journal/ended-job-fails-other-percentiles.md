# An ended job that had lost a summary failed the other percentiles (SS2)

**Found by** the statistics tester (a model).

**Cause.** The repeated round had only that job, so it returned no reports. The plan took that for the end of all its jobs.

**Fix.** Only the round's own series end. It costs nothing.

**Test.** `test_an_ended_job_without_its_summaries_fails_no_other_job`.
