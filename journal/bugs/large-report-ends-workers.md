# A large report ended workers (RV1)

**Found by** the code review (a model).

**Symptom.** A top 10,000 of a wide key ended one worker of 64 MiB after another.

**Cause.** The worker copied, encoded and saved the report of 10 MB after its task's memory was released.

**Fix.** The task asks for about five times the report, and stays admitted until the leader has it. Reports above 1 MiB are
not saved. A refusal names a cap that suffices. Refusing every report above the parameter limit would have refused this
job under the default cap. A grouped job's sample is now limited to 512 MiB (review lead 6; no test reaches that size).

**Failed attempt.** Adding six copies to the working memory refused a top 10,000 of 3 MB that fits 32 MiB.

**Cost.** Such a task is repeated after its worker restarts.

**Test.** `tests/test_memory_limits.py`: `test_a_large_report_is_refused_with_a_cap_that_suffices`.
