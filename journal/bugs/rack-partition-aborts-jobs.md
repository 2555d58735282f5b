# A cut-off rack aborted jobs (SC5, H5, K16, K47)

**Found by** the scheduling and history testers (models), and by `test_jobs_finish_on_the_larger_side_of_a_partition_between_workers`, which
failed in 2 of 6 runs of the suite.

**Symptom.** With 8 of 24 workers cut off from the others, an `f2` job aborted after 67 s, although two racks held all the data.

**Causes.**

- Only readers revealed broken links, so a round of one task found one to three in 6 s. A vertex cover of so few links isolated the
  healthy readers, one after another.
- Cut-off readers queued for a healthy worker, which was then called slow. Placement treated slow and isolated replicas alike, so a scan
  kept returning to the cut-off side.
- Isolation ended 20 s after the last failed fetch, so a long job had to find the same partition again.

**Fix.** A stalled or failed fetch starts a survey, in which every worker probes 8 random peers (`LinkMonitor`, `LinkProber`). The cover
prefers workers outside the largest component of working links. All work of a newly isolated worker moves at once, since a reader would need
4 s for every few sources. Surveys repeat until the links work. A link is called slow only after a survey, and a slow replica precedes an
isolated one. A failure from before a worker's restart no longer counts as a broken link.

Probing all pairs was rejected on paper: 1,000 workers would open a million connections, and one worker's TLS sessions would exceed 32 MiB.

**Cost.** Each worker opens 8 connections of 10 KiB per survey: at most every 10 s while readers stall, and every 5 to 10 s during a
partition. An isolated worker's shuffle files are repeated even if no remaining reader needs a broken link.

**Not changed.** Storage does not know about isolation. A stored part whose first peer is cut off goes to the next one after 3 s.

**Tests.** `test_partitions.py`, `link_monitor_test.cpp` (up to 1,000 workers) and `recovery_placement_test.cpp`.
