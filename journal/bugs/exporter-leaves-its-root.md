# An exporter writes outside its root

OP17. Found by the operations tester (a model).

**Symptom.** `--output ROOT/missing/../link/x` wrote through a link that points outside the root.

**Cause.** `weakly_canonical` resolves no link after a missing component.

**Fix.** The normalized path, which has no `..`, is resolved a second time. Part tasks and directory actions share the check.

**Cost.** None.

**Test.** `test_export_directory.py`: `an_exporter_resolves_a_link_after_a_missing_directory`.
