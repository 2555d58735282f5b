# Exported parts that are lost during a batch

Hours are simulated estimates for fault seeds 1-3, until every export is complete. Each is one run, on one sample of row sizes.

## Problem

A night loses about two machines for good, each with a thousandth of the exported parts. After the last export, the client checks all machines and
repairs the published jobs. A machine counts as lost if it answers without its files, or has been down for 5% of the night. That repair
added 0.55-1.06 hours, because a machine has parts of every shuffle and key window, so every scan was repeated.

**The product was worse than its model.** The model took each finished window for published, and ignored restarting machines. A real job
verifies its parts at its end, and gives up those of every machine that does not answer then. At the night's fault rate, one is down 60% of the time. The job then repeated
its 415 windows one at a time, after which another machine would be absent. The model now has that verification. It was not run on the old product.

## Design

- **One recovery scan.** The leader collects the lost parts until the plan returns. One scan then routes only their rows, for all its sorts. Repairs
  use it too. The lost set is in the ledger, and a running job is charged the whole traffic as a retry.
- A recomputed part must match its first report, apart from the input totals, which depend on the scan.
- **A machine that returns** ends the recovery of its parts.
- **Joint publication.** From 500 machines on, a plan's sorts are published together, so that one recovery serves all and no repair follows. Seven of the night's
  exports then appear 50-90 minutes later, and a client that stays silent aborts them too. But about three nights in four would lose some of their parts by then.
  A sort with a deadline is still published at once.

## Results

| Version | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before, in the lenient model | 2.85 | 2.74 | 3.42 |
| One recovery scan, and a publication waits for absent machines (d6036f76) | 2.55 | 2.60 | 2.74 |
| No wait, [slow workers in windows](scans-during-recoveries.md#slow-workers-in-key-windows), and the scan's measured CPU time | 2.42 | 2.60 | 2.48 |
| Also joint publication | **2.23** | **2.29** | **2.48** |

The third row's changes were not measured separately. The wait lost because the cluster is idle anyway: in seed 1 it waited 275 s for a dead machine,
and then scanned. The second row guessed that dropping a row takes 0.3 of the CPU time of routing it.

On real processes, the 12 sorts of 12M flows took 19.2 CPU seconds. Repairing 3.5% of their bytes took 3.4-3.9, and 12.5% took 4.9-5.4, in three unchecked runs each.
The scan therefore costs about 2.8, which gives the model's 0.47. The night's larger splitter trees may cost more.

**The target of 2 hours is missed.** The final recovery takes about 500 s, of which reading needs 273, and the other faults add 0.16-0.39 hours.

## Not built

| Option | Assessment |
| --- | --- |
| Read only the lost key ranges | A part has about 8 rows of each sorted run, and a window about one block. The lost parts touch most blocks. |
| Compare key columns before packing a row | Packing and classifying are 40% of a repair's samples. It could save up to 200 s, and is the next step. |
| Repair at each loss | Each loss would cost a scan, and the last windows would still need one. |
| A second copy of the exports | By calculation, 1,350 s of disk time. |

**Tests.** `test_part_recovery.py`, and in `test_incremental_sort.py`, `a_batch_computes_the_published_parts_of_a_lost_machine_again`.
