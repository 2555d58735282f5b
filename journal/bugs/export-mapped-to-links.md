# Export mapped to links

PL11, found by the clients tester (a model).

**Symptom.** An export that was mapped to a link schema kept empty and `-` devices, which joined components.

**Cause.** `create_mapper` skipped the link mapper for every part.

**Fix.** It skips it only if both device columns are copied under their own names. A CSV export's `'-` also counts as an
absent device.

**Cost.** Links of a device named `'-` or `'--` are skipped and counted.

**Test.** tests/test_ingest_changed_exports.py.
