# Scan outputs used up the descriptors (RV15)

**Found by** the code review (a model).

**Symptom.** 800 exported grouped jobs failed with EMFILE under a limit of 1,024.

**Cause.** All scans precede the rounds with parts, and each output keeps two files open.

**Fix.** `ScanLimiter` starts no scan while its batch has 16 to 128 waiting outputs. It counts only rounds that need no
further scan, so it cannot deadlock. The limit is per batch, so that one without an exporter blocks no other.

The outputs of many batches still added up: 30 batches of 15 jobs without an exporter exhausted 256 descriptors. Now a
`ScratchFile` is open only while it is written or read. That covers runs, their manifests and parts on the disk. Parts in
memory cannot be closed, so those beyond an eighth of the descriptor limit go to the disk.

**Cost.** Scans run less far ahead of a slow export. A fetch opens the files that no other fetch has open.

**Test.** `tests/test_memory_limits.py`: `test_scan_outputs_stay_within_the_descriptor_limit`,
`test_batches_without_an_exporter_stay_within_the_descriptor_limit` and
`test_hundreds_of_waiting_outputs_and_parts_fit_the_smallest_workers`.
