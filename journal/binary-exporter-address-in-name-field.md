# A binary exporter address is hashed in a field named like a name field (EX5)

**Found** by an export tester (a model), in unreleased code. In a field `exporter_id`, `host` or `sensor`, the bytes of 100.64.32.50 were hashed as `d@ 2`, beside a correct 10.0.0.1.

**Cause.** [An earlier fix](binary-exporter-address-read-as-name.md) applied every collector's name fields to every file, and ignored the other values of such a field.

**Fix.** Only the detected collector's own field counts as a name field. There too, a value of 4 bytes that is no name makes all values of 4 bytes addresses.

**Cost.** Another field whose unannotated binary values all have 4 printable bytes is refused, whatever its name.

**Tests.** The first two of `tests/test_ingest_binary_exporters.py`.
