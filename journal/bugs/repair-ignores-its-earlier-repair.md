# A repair ignored the export of its earlier repair

Found by the tester of the repair across an upgrade (a model).

**Symptom.** After such a repair, `batch repair ORIGINAL` warned and exited 0 while parts were missing. It was never released.

**Cause.** The repair's export has its own ID, so it counted as a later export, which a repair leaves alone.

**Fix.** A replacing manifest with the original's `submit_unix_ms` identifies a repair, and the command checks and repairs that batch too.
It exits 1 if that batch was deleted, or if a second batch lacks parts.

**Unchanged.** `batch show ORIGINAL` still describes the replaced export.

**Cost.** Two fields in an exporter's inventory, which is not stored.

**Test.** `test_repeated_repair.py`.
