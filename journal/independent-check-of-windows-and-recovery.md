# Independent check of key windows and partial recovery

`tests/independent/windows.py` records each call and fault, and compares the replies with a model in NumPy. It is run by hand.

| Promise | Check |
| --- | --- |
| Rows and order | Every exported row of a sort, read with pyarrow and with DuckDB |
| Snapshot | The rows are those of the reported sequence, which is at least the last acknowledged one. |
| Round budget | `used` is within the budget, and exceeds the listed rounds by at most the retry bytes' charge. |
| Memory cap | The workers' peaks after each batch. A killed process's peak is not read. |
| No abort from one fault, and no hang | Only several faults may abort a job, and every call ends within 300 s. |

## Histories

Seeds 0 to 10 ran on 4 or 5 workers of 32 to 128 MiB with three disks each, and 0.27 to 2 million records. Seeds 8 to 10 used b004591c, and the others
builds shortly before it. A third of the records have one key, and half of those are one record. Six seeds mix ordered and unordered segments.

- 513 batches had 1,271 sorts, 745 of them in windows, and 247 grouped jobs. Failpoints forced windows and size probes in 70% of the batches each.
- 582 faults hit them: kills, restarts, pauses and partitions of workers, exporters and the leader, wiped workers, failed disks, and
  21 wiped export directories. 130 batches had two to eight attempts at a fault.
- 1,546 queries, 748 ingests or retractions, 487 undos, 277 expiries and 253 compactions ran beside them.

No promise was broken, and no call failed. With `bug.skip_window_block`, the model rejects a filtered sort's rows.

Scans are deferred only from 128 workers on, so that was simulated: 72 seeds with six random faults each all finished.

**Not covered.** No job repeated enough bytes to be charged a round, so undercharging was not tested. Stored outputs and a sort's size probe were not run.

## Finds

- **A changed test hid an abort.** The grouped output of `test_disk_budget.py` went from 3.2 shuffles of free space to 2.5, because
  [3.2 had succeeded](size-probes.md). Here 2.7 was refused and 3.5 succeeded, but 2.9, 3.05 and 3.2 filled a disk and aborted. The job spills
  9 MB, and the space checks omit spill files, so the change hid an abort, and no expected failure was added (grouped-spills-fill-disks.md). The other changed tests are as strict as before.
- **Two tests of `test_several_disks.py` assumed that worker-0 keeps its scan units.** A delay at `task.scan.before_start` made them fail. They now
  set `scan.skip_rebalancing`. A delay of 0.7 s exposed no such assumption in 88 other tests.
- `scan_deferral.cpp` still read two experimental environment variables. They were removed.
