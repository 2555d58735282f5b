# Jobs of unknown size are measured before their shuffle

**Problem.** Filtered grouped jobs, grouped outputs, and sorts whose output compresses worse than their input filled the disks and aborted.
[Two](../bugs/accepted-stored-sorts-fill-disks.md) [attempts](../bugs/small-grouped-output-refused.md) had refused jobs that fit: the stored sample has one
row of every 64, so it cannot tell distinct keys from runs of 64.

**Decision.** Where the cheap evidence is against a job, run the job's own task functions with writers that only count bytes
(`src/jobs/size_probe.h`). The result goes to the [ledger](disk-space-ledger.md), which refuses the job or books its output.

| Job | Probe | Cost |
| --- | --- | --- |
| Grouped | The real scan, counted. A second consumer keeps all records of the groups with a small hash, and the real reducer merges them. | One scan. No later stage reads it, so it is a window of the first round. |
| Sort | Up to four single ranges go through the real routing scan and part task. | One scan. It needs the splitters, so it is a round, and takes the spare one. |

**Wrong guess.** A grouped job once succeeded with 3.2 times its shuffle free, so its test was changed to 2.5 times. At 2.9 and 3.2 times,
the job in fact filled a disk and aborted: its demand omitted the spill files. `estimate_disk_demand` now derives these terms from the probe,
and the same function, given the worst case, decides whether a probe is needed.

| Term | Estimate |
| --- | --- |
| Spill files | The sorted input of the tasks that run at once, if a mean task exceeds its sorter. That is 8.5 MiB in the test, which spills 8.6. |
| Percentile columns | The bits of the column's range per group, and no more than the values take in the shuffle |
| Output with `limit_per` | The groups, up to `limit` per estimated prefix |

The test's job is now refused up to 3.4 times its shuffle, and succeeds from 3.6. At 3.4 it had succeeded by using the disks' reserve.
The unsorted shuffle's size, 11.5 MiB, would have overestimated the spill by a third. A job that keeps summaries is still not probed, since a
probe would scan the days that they cover.

**Rejected by reasoning, not built.**

- Counting only a sort's routing scan: its slices keep the scan's order, and so the input's long runs.
- Sampling a sort by a hash of its key, which needs no round: it misses runs of adjacent keys, such as one source's flows by time.
- Estimating a grouped shuffle from the sampled groups: a million groups over 3e13 records give a full shuffle and an empty sample.
- Extrapolating from the first stored parts: on a small cluster, the first parts already fill the disks.

**Tests.** `tests/test_disk_budget.py` and `tests/test_stored_sort_space.py`.
