# `--replace` removes the other files of an automatic commit (US4)

**Found by** a usage tester (a model).

**Symptom.** Another router's records were gone, and no receipt said so.

**Cause.** Nothing compared the files of the two batches.

**Fix.** The registry records how many files `--skip-stored` selected, and a replacement with fewer is refused. So is
one by a file that several batches stored, which would store rows twice. Batches of 0.4.0 have no such count.

**Cost.** One registry entry per commit of several files.

**Test.** `test_a_corrected_file_of_a_batch_of_two` in `tests/test_ingest_file_rules.py`.
