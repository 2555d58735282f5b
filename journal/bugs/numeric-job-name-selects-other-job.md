# `BATCH.01` selected another job (CL2, NL19)

**Found by** the client tester (a model).

**Symptom.** With jobs named "01", "02" and "03", `export year.01` and `job delete-output year.01` acted on "02".

**Cause.** `find_job` took the first reading that matched, and tried the index first, with leading zeros.

**Fix.** It collects every reading. A number with leading zeros is an index only if no job has that name. An ID with two
readings is refused, and the error gives an ID for each. A report's `job_id` has as many leading zeros as tell it from
the batch's names. Refusing numeric names was rejected, since such manifests are valid.

**Also checked.** `site.eu.all` could mean a job of `site` or of `site.eu`, and is refused too. Of two jobs with one name,
lookups and `rerun --only` took the first even if only the second was valid. `publish` and `replace` take only an index.

**Cost.** With a job named "1" at another index, `BATCH.1` exits 2.

**Tests.** In `tests/test_reused_run_ids.py`: `test_name_with_a_leading_zero_is_not_an_index`,
`test_name_that_is_the_index_of_another_job_selects_neither` and `test_id_that_names_jobs_of_two_batches_selects_neither`.
