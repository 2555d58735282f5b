# Simulating the night

**Problem.** The real night has 1,000 machines, lasts hours, and has ten faults in each round. No test can run it. Every time below
is an estimate.

The figures below were too good; `corrected-night.md` has the corrections and today's command.

## What is real

`src/simulation` runs the leader's `SchedulerCore`, and each worker's `AdmissionQueue` and `ScanUnitQueue`, in fixed time steps. Tasks
consume CPU, disk time and link bytes instead of data. Each reader adds up its sources' coverage as a real one does, and a worker that
keeps anything after the last plan fails the run. A seed replays exactly, which a hash of all commands checks.

The sorts' real plan runs on sample reports built from measured selectivities. The other plans contribute their first scan's memory
and their estimates, because their later rounds depend on data. The ledger and repair are not simulated. A step is also the latency of
every message, so the steps of 5 s overstate the cost of each recovery.

As a check, the same program with the cold benchmark's machines and data gave 77 s, and the real run took 89.9 s. Nothing was fitted
to that run, but it is only one point.

## Results

```sh
tercet run bench/manifests/nightly.json --json --output output > report.json  # On any generated data.
simulate_night bench/manifests/nightly.json report.json --seeds 12 --threads 4 --step-seconds 5
```

On e938eff. A run takes about two minutes of one core, and only 12 seeds were run.

| | Hours | Against no faults | Repeated bytes | Disks busy |
| --- | --- | --- | --- | --- |
| No faults | 2.44 | | 0 | 75% |
| 40 faults and a leader failover | 3.20-3.49 | **1.41** in the median, 1.43 at most | At most 0.95% | 53-57% |

No job aborted. The goals were 3 hours, 1.1 times and 5%, so **with faults the first two are missed**.

## Why a failure costs more than its share

The reducers wait for a lost source during 0.9 to 1.3 hours, which is the whole loss. Every reducer needs every producer, and holds its
memory while it waits. A lost route output is recomputed by the 12 machines that share its copysets, which read 810 GiB and write 750:
70 s at 2 GB/s each, and about twice that in the simulation. The work is a thousandth of the round, but all 1,000 machines wait for it,
unless the next scan is still running.

Reaching 1.1 times needs a change outside the scheduler. None of these was built:

- Route only the parts that are unfinished, which halves the writes on average.
- Give each machine more copyset peers, which raises the chance that three failures lose data.
- Keep a third scan open as work for the waiting time, which needs half as much scratch space again.

## What the simulation found

- Replicas that repeated a lost scan were taken for slow machines (`failure-recovery.md`).
- A livelock, in seed 20 of the unit test. After the threshold for moving units was lowered, a queued recovery moved to another replica
  more often than once a second. It therefore never waited long enough to preempt the readers that were waiting for it.

It did not find the faults of the slow-link detection, since a modelled link never delays a heartbeat or times out a request.
