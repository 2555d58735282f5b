# The test of a paused removal counted a lock and an empty staging area as damage

**Found by** repeats of the test on a loaded host (a model), in 1 of 81 cases.

**Symptom.** After the paused exporter had resumed, the directory also had `_export.lock` and `_staging-*/id`. The export itself was unchanged.

**Cause.** The test was wrong. The client's requests wait in a paused exporter's socket, and it serves them when it resumes. Readers ignore both names.
The lock ends with its lease, and the next export removes the area.

**Fix.** The comparison omits exactly these entries. It still covers parts, markers, staged files and the removal's fence.

**Test.** `test_a_paused_removal_neither_blocks_nor_damages_a_later_publication` in `tests/test_missed_publications.py`.
