# A returning exporter deletes an export that is current again (TR2)

**Found by** the recovery tester (a model), in unreleased code.

**Symptom.** An exporter missed a publication. The user then moved the previous export back, or deleted the output and published again from a client with an earlier clock.
The exporter returned and deleted the parts of that current export.

**Cause.** Its [removal](returning-machine-keeps-earlier-export.md) compared only the manifest's numbers with the leader's record. Nothing told it that the recorded export no longer existed.

**Fix.** The record has the later manifest's hash and up to five exporters that took part, and the latest report replaces it. The exporter removes its export only if one of them has that manifest now.
If all have another, it keeps the export, and if one does not answer, it asks again. So a directory that all exporters share is never changed.

**Cost.** One request per directory. If all five have lost their disks, the replaced export stays until `batch repair`.

**Test.** `an_export_that_the_user_has_restored_stays` and `a_machine_waits_for_a_witness_of_the_later_export` in `tests/test_missed_publications.py`.
