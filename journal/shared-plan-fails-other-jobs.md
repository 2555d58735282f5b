# One job failed the others of its plan or scan (SS1, SS4, LD9)

**Found by** the statistics tester, and the tester of leads (models).

**Symptom.** `components` jobs with large tables failed each other. A `heavy_hitters` job with a very large filter failed the batch's statistics. A lost stored table aborted jobs that did not use it.

**Cause.** A stage's failure, or an exception of the plan, ended all its jobs. A shared scan also compiled all its tasks' filters together.

**Fix.** After such a failure each job gets its own plan revision, so it has the outcome that it has alone, and no format changes. Aborts count only if they name a stored table, since
the others would recur, and then [jobs with the same tables stay together](separated-jobs-stall-in-series.md). If a shared scan's filters do not compile, each task compiles its own, and the rest go on. The sketch of `heavy_hitters` shrinks with the space that the job's filter leaves, so that job succeeds too.

**Cost.** The work before the failure is repeated and charged, and the separated jobs share only scans. A lost table takes two stall timeouts to abort its users. A job without a round for that, and a repair, still fail with the others.

**Tests.** `test_job_separation.py`.
