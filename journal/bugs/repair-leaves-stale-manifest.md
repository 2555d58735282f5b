# A repair leaves a manifest that names a lost machine

CL13 = H12. Found by the client tester and the history tester (models).

**Symptom.** After a killed repair, or once a machine with an outdated copy had returned, `batch repair` printed "No exported
part is missing".

**Cause.** A part counted if any machine had it, whatever the manifest said.

**Fix.** An export is complete only if each part is on the machine that the client's manifest names and no directory has
another version of it. Otherwise it is assembled, committed and published again from the existing files, and only parts that
exist nowhere are computed.

**Cost.** None.

**Test.** `test_export_commit.py`: `a_repair_is_interrupted_at_each_step`,
`a_repair_uses_the_copy_on_a_machine_that_has_returned`.
