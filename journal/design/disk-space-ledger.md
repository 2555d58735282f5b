# One ledger for disk space

**Problem.** A stress test stopped one of three racks on disks that were 72% full. Repair filled the others to 98%, and a 4 MB ingest
failed. After the rack's return, a waiting sort of 100 records kept every surplus copy. A dataset that was dropped during an outage and a
leader change held 75% of a disk in quarantine for a day. Repair, job output, scratch space and planning each had their own view of the free space.

**Decision.** `DiskSpaceLedger` holds the reports by file system, the running copies, the jobs' output demand and the scratch reservations.
Each copy has a purpose, which sets the space that it leaves free. The workers still check each write.

| Change | Effect by itself |
| --- | --- |
| Headroom for substitute copies | In the model of 12 workers at 72%, repair stops at 75% with three racks and at 90% with four. On real processes, ingest and the 400-job batch succeed during the outage. |
| Surplus copies are hidden from new readers, and deleted under the scheduler's lock unless an assigned scan task has them | A blocked scan keeps its own copies, and no others. Moves no longer wait for an idle cluster. |
| Background merges leave the same headroom | I had overlooked this consumer: merges rewrote a dataset into the reserve, and the outage test failed in 14 of 20 runs. |
| The quarantine takes at most half of the space beyond the headroom | 48 MiB on a disk of 64 MiB fell to 25 MiB, and an ingest of 32 MB then got its third copy. |

The shares of 10% and 25% are judgements, not measured optima. **Cost:** above them, the groups of a worker that is down keep two
copies until it returns or is decommissioned. Moves now compete with jobs, at the rate limit of repair; that cost is not measured.

**Rejected by reasoning, not built.**

- Headroom for every third copy: a healthy cluster that is 91% full would store new records twice only.
- Headroom as a share of the disk's size: on a disk that other programs have filled to 80%, a tiny cluster would never repair.
- Keeping surplus copies per dataset that a job reads: the nightly batch reads the dataset that fills the disks, for hours.
- Deleting substitute copies when ingest needs space: it trades a copy that exists for one that may not be needed.
- Emptying the quarantine only at the reserve: jobs would be planned without that space, and ingests would fail first.
- A quarantine limit in bytes from the leader: the free space and the quarantine's size arrive in different messages, so each deletion would lower the limit again.

**What stays outside.** Planners must be deterministic functions of a stored profile, because a new leader and `batch repair` replay them.
So the ledger gives a batch one figure, and a sort's `DiskBudget` divides it among key windows. A plan books each
[measured size](size-probes.md) in its `BatchSpaceAccount`. The ledger can then refuse the job, which the plan sees as a cancellation, but it never changes the plan.

## The night with 4 TB free

The exports take 3.27 TB of each machine's 4. The simulation now starts plans through the ledger, and fails if a worker's files exceed its
disk. All times are simulated estimates without faults; with 8 TB free, the night took 2.30 h.

| Change | Hours | Scans | Fullest disk, TB |
| --- | --- | --- | --- |
| Before; every window had to fit beside the whole night's exports | 3.69 | 16.8 | Not measured |
| Windows use the space of unwritten exports, 65% instead of 45%, are sized by their own rows, and keep the small sorts in their scans | 2.95 | 7.7 | 3.79 |
| The batch's statistics start beside its sort, within the sort's margin | 2.75 | 6.9 | 3.77 |
| [Ordered key windows](ordered-key-windows.md) on full machines, with which 8 TB take 1.89 h | 2.04 | 3.9 | 3.45 |

With faults, the last row becomes 2.23 and 2.33 h for seeds 1 and 2: 1.44 and 1.50 times the disks' time. Seed 3 was stopped unfinished.
The four changes of the second row were not measured separately. The first row is too low: the old simulation ignored the ledger, which made
the statistics wait for the end of the sorts. The planner also took an export for 0.75 of its sampled shuffle; the real run has 0.84.

**Wrong guess.** The new check showed `batch repair` overflowing the disks, and I began to make its scans omit the intact parts. They
already did; the model's file sizes were wrong.

**Tests.** `tests/test_space_priorities.py`, `disk_space_ledger_test.cpp` and `repair_planner_test.cpp`.
