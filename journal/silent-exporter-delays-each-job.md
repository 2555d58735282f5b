# A silent exporter delays a distributed batch by 4 s per job

**Found by** a tester of the earlier fixes (a model).

**Symptom.** With one paused exporter, a batch of 40 sorts had not ended after 30 s.

**Cause.** The client left a failed exporter out for 10 s, except for the jobs that had staged parts on it, so that a short restart would not
lose those. Each of these jobs waited for its own timeout.

**Fix.** A failed exporter is left out for all jobs. A background thread pings it, and it is used again as soon as it answers.

**Cost.** Up to ten pings a second for each failed exporter.

**Test.** `a_silent_exporter_delays_a_batch_only_once` in `tests/test_export_absent_exporters.py` failed without the fix.
