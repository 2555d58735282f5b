# A machine that returns without its parts fails the job

**Found by** the seeded test of machine losses, in 2 of its first 40 schedules. A machine's crash had once failed the repair of an incremental sort with the same message.

**Symptom.** A machine restarted without its staged parts between the inventory and the assembly. The job failed with "is missing" or "cannot create directory", although a machine that stays down costs only time.

**Cause.** The assembly and the publication reported a missing staging directory, part or manifest as an I/O error, which ends the job.

**Fix.** They report it as unavailable. The client then takes another inventory and computes what is lost, as after a timeout, within the same 60 s without progress.
That covers every cause of a missing assembled part. No schedule produced one from a crash that kept the disk, so the cause of the earlier case is not confirmed.

**Test.** `a_machine_that_returns_without_its_parts_fails_no_job` in `tests/test_export_absent_exporters.py`, and `tests/test_export_loss_schedules.py`.
