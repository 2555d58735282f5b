# Jobs of unknown size are measured before their shuffle

**Problem.** Filtered grouped jobs, grouped outputs, and sorts whose output compresses worse than their input filled the disks and aborted.
[Two](accepted-stored-sorts-fill-disks.md) [attempts](small-grouped-output-refused.md) had refused jobs that fit: the stored sample has one
row of every 64, so it cannot tell distinct keys from runs of 64.

**Decision.** Where the cheap evidence is against a job, run the job's own task functions with writers that only count bytes
(`src/jobs/size_probe.h`). The result goes to the [ledger](disk-space-ledger.md), which refuses the job or books its output.

| Job | Probe | Cost |
| --- | --- | --- |
| Grouped | The real scan, counted. A second consumer keeps all records of the groups with a small hash, and the real reducer merges them. | One scan. No later stage reads it, so it is a window of the first round. |
| Sort | Up to four single ranges go through the real routing scan and part task. | One scan. It needs the splitters, so it is a round, and takes the spare one. |

**Wrong guess.** The expected failure for a grouped output gave it 3.2 times the shuffle, which had become enough: the job succeeded. The
test now leaves 2.5 times, at which the job used to abort.

**Rejected by reasoning, not built.**

- Counting only a sort's routing scan: its slices keep the scan's order, and so the input's long runs.
- Sampling a sort by a hash of its key, which needs no round: it misses runs of adjacent keys, such as one source's flows by time.
- Estimating a grouped shuffle from the sampled groups: a million groups over 3e13 records give a full shuffle and an empty sample.
- Extrapolating from the first stored parts: on a small cluster, the first parts already fill the disks.

**Tests.** `tests/test_disk_budget.py` and `tests/test_stored_sort_space.py`.
