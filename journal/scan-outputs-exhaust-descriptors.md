# Scan outputs used up the descriptors (RV15)

**Found by** the code review (a model).

**Symptom.** 800 exported grouped jobs failed with EMFILE under a limit of 1,024.

**Cause.** All scans precede the rounds with parts, and each output keeps two files open.

**Fix.** `ScanLimiter` starts no scan while its batch has 16 to 128 waiting outputs. It counts only rounds that need no
further scan, so it cannot deadlock. The limit is per batch, so that one without an exporter blocks no other.

**Still open.** The outputs of many batches add up: 30 batches of 15 jobs without an exporter exhaust 256 descriptors.
Not tried: closing the files of an output that no task is reading.

**Cost.** Scans run less far ahead of a slow export.

**Test.** `tests/test_memory_limits.py`: `test_scan_outputs_stay_within_the_descriptor_limit`, and the expected
failure `test_batches_without_an_exporter_stay_within_the_descriptor_limit`.
