# A client of 0.4.0 does not repair an export that 0.4.1 has repaired

**Found by** the exports tester (a model).

**Symptom.** Before `cluster finalize`, 0.4.1 repairs a job whole, and another file is lost. `batch repair` of 0.4.0, also after a
rollback, warns that the job has replaced its own export, prints "No exported part is missing", and exits with status 0.

**Cause.** `register_job` keeps the original `batch_id` at every feature version, and 0.4.0 finds a repair by that ID.

**Fix.** Below feature version 7, a repair that computes a job whole writes its own IDs, as 0.4.0 does. A client of 0.4.1 recognizes
that manifest by its `submit_unix_ms` and `name`.

**Cost.** Such a manifest keeps the repair's IDs after finalization.

**Test.** `test_a_repair_has_its_own_batch_id_until_finalization` in `tests/test_repeated_repair.py`.
