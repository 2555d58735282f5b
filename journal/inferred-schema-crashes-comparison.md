# `--skip-stored` reads out of bounds when it creates a dataset (CN19)

**Found by** a clients tester (a model).

**Symptom.** SIGSEGV, or a claim that a file was replaced.

**Cause.** A comparison read one file alone, inferred a narrower schema, and used the ingest's word count.

**Fix.** Every comparison, also that of a plain ingest, uses the schema of the first read.

**Cost.** None.

**Test.** `test_an_incomplete_copy_is_compared_by_the_inferred_schema` in `tests/test_ingest_file_rules.py`.
