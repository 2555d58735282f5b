# An interrupted replacement leaves stale partitions

NL12, first a lead of the client report. Found by the client tester (a model).

**Symptom.** After a replacement in place was killed, the next export kept the old partitions beside its own files.

**Cause.** The old partition term was known only from the manifest, which had been removed.

**Fix.** The marker lists the terms of both exports, and is durable before the manifest is removed.

**Cost.** Three more fsyncs per replacement in place.

**Test.** `test_export_directory.py`: `an_interrupted_replacement_leaves_no_stale_partitions`.
