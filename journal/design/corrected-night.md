# Correcting the simulated night

**Problem.** The published estimate was 2.4 hours, and 3.2-3.5 with faults. An audit found that the faults stopped at the fault-free end,
that every row had the mean size, and that disk space, rack uplinks, spills and lost exports cost nothing. All times here are estimates.

## Corrections

| Was | Is | Why this way |
| --- | --- | --- |
| 40 faults within the fault-free time | A Poisson process at that rate, 16.3 per hour, until the end | A rate per scan would give a faster build more faults per hour. |
| Rows of 0.75 times the stored size | The mean and the maximum that a real sample round logs: 25 and 45 bytes for the flow key | The maximum sizes a task: 27-34 GiB instead of 17. |
| 29 stored bytes, and exports as large as the shuffle | Measured in the same run: 27.9, and 19-28 | Changes of the formats then reach the estimate. |
| 1 PiB free | 8 TB, which the exports share. A scan waits for the release of an earlier one. | |
| No second pass | A task writes each full buffer, and reads it while it computes. | All parts still have the mean size, so the largest ones' spills are missed. |
| No uplinks | A budget per rack and direction | Slower links would also slow the traffic within a rack. |
| Published parts were never lost | One `batch repair` follows, and repeats the whole scans. It is reported separately. | That is what 0.3.1 needs. Losses during the repair would need another. |

The night takes 3.20 hours without faults, and 4.19, 5.88 and 5.49 with 55, 100 and 89. Its disks need 2.00. The repair adds 0.8-0.9.
`docs/performance.md` has the variants. The corrections were not switched off one at a time.

## What was wrong on the way

- The modeller charged each key window the whole sort's bytes, which had never mattered with 1 PiB. With each window's share, 4 TB give
  4.88 hours. The audit, whose patch lacked that, had 6.9.
- It threw on a round that reads several scans, which only small workers plan.
- The small run's sample overstates the mean row by about 5%: 200 workers sample 23.7 and 43.9 bytes. That errs on the slow side, and was kept.
- Equal data was expected to give equal estimates. But the sample differs between ingests, and eight runs without faults took 2.95-3.30
  hours. A second sample gave 4.51, 5.57 and 5.42 with faults. `--sizes-from` therefore replays one sample exactly.
- No replica is restored. On 4,000 machines, two of three runs last so long that a group loses all three. They count as lower bounds.

## Against measurements

Nothing was fitted. Cold: 88.2 s against 92.0, where the old model gave 77. Its disk is modelled as one rate for both directions, which the real
limit is not. Paced: 14-28% too low (`paced-benchmark.md`), so **the goal of 15% is missed** there.

## The errors of 0.4

No constant was changed, and neither cause is confirmed.

**Cold: 92.6 s against 80.0.** Against the run of 75.5 s, the error is mostly in the key windows: 37 s against 24, and 56 against 50 before them. The model also moves 396
disk bytes per flow instead of 270, but that is not the cause. Rows that are 9% smaller give 94.2 s, omitting the components jobs 97.5, and steps of 10 ms 92.6.
The remaining guess is that a modelled task uses no CPU until it has read all its input, which matters with under two tasks per thread and window.

**Paced.** One unchecked pair with 50 workers, on a saturated host, took 172.8 s without faults and 300.7 with 45. The model gives 168.0 (-3%) and 226.4 (-25%).
With faults, the real run wrote 1.8 times the scratch bytes and called a worker slow 34 times; the model did so 4 times. Most of those calls were for
a CPU at 0.14-0.25 of the median speed, and the run without faults had eight. False slow verdicts, which the model lacks, are therefore the likely cause. 200 workers were not run again.
