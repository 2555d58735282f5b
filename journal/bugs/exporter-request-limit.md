# Large manifests and label tables failed a distributed export (CL24, RV12, RV13)

**Found by** the clients tester and the design reviewer (models). 96,000 partitions, or 18 MB of labels, failed after all the
work.

**Cause.** An exporter took requests of 16 MiB, and a request had up to 32 tasks with all labels each.

**Fix.** An exporter takes an eighth of its memory, 64 MiB by default. That holds 100,000 partitions of up to about 550 bytes
each, and any table that the API accepts. It gets only as many tasks at once as keep their labels within 8 MiB.

**Cost.** With over 4 MiB of labels, an exporter writes one part at a time.

**Test.** `test_large_label_table` in `tests/test_export_limits.py` failed without the fix.
