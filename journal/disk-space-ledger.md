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

**What stays outside.** Planners must be deterministic functions of a stored profile, because a new leader replays them. So the ledger
gives a batch one figure, and `plan_batch` and a sort's `DiskBudget` divide it among jobs and key windows.

**Still open: a job of unknown size can fill the disks.** [Checks after the sample](accepted-stored-sorts-fill-disks.md) refuse jobs that fit.
Extrapolating from the first stored parts was considered, and not built: parts are key ranges, so later ones can be far smaller, and a job
that fits would be aborted. Key windows for grouped jobs and percentiles would bound their shuffles without an estimate.

**Tests.** `tests/test_space_priorities.py`, `disk_space_ledger_test.cpp` and `repair_planner_test.cpp`.
