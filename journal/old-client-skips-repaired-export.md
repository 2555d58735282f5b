# A client of 0.4.0 does not repair an export that 0.4.1 has repaired

**Found by** the exports tester (a model).

**Symptom.** Before `cluster finalize`, 0.4.1 repairs a job whole, and another file is lost. `batch repair` of 0.4.0, also after a
rollback, warns that the job has replaced its own export, prints "No exported part is missing", and exits with status 0.

**Cause.** `register_job` keeps the original `batch_id` at every feature version, and 0.4.0 finds a repair by that ID.

**Test.** `open_export_finds: a_repair_has_its_own_batch_id_until_finalization`.

**Open.**
