# A repair outranks a later committed export

**Found by** the exports tester (a model).

**Symptom.** A client dies after its commit, and `batch repair` of the previous night restores a file of the incremental export that
the directory still shows. The repair of the later batch then prints a warning and "No exported part is missing", and exits with status 0.
The directory keeps the earlier rows, and the job stays `committed`. Release 0.4.0 has this bug too.

**Cause.** A repair that computes a job whole has a new export ID, so `choose_generation` raises its generation above that of the assembly.

**Fix.** A repair takes the generation of the published manifest with its `submit_unix_ms`, or else that time. It exceeds only the
published exports that it replaces, and ignores assemblies.

The repair also [removed the later assembly](repair-removes-later-assembly.md).

**Test.** `test_a_repair_does_not_outrank_a_later_committed_export` in `tests/test_export_remedies.py`.
