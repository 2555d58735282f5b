# The limiting resource of a batch

**Problem.** A report had byte counts and slow machines, but did not say whether more cores, disks or links would shorten the night.

## Options

Only the last one was built.

| Option | Why not |
| --- | --- |
| Divide the report's bytes by the declared rates | It measures nothing, and is wrong exactly when a rate is not what the operator believes. |
| Read the kernel's disk and interface counters | A congested rack uplink leaves every interface idle, and a container or network volume has no usable device. |
| Time every wait in every task | Reads ahead and writes behind run on other threads, and a task's time is lost with its worker. It also needs two clock reads per call. |
| **Sample the worker's threads** | |

## Design

A call that may block increments one counter (`IoScope`). While tasks run, a worker samples those counters and its task threads' states
every 64 ms. The CPUs get the share of the worker's threads that are runnable, and the rest goes to what the blocked threads wait for.
A runnable thread without a core counts as CPU, so a loaded host does not turn CPU time into waiting.

Heartbeats carry the three totals. The leader keeps their mean over the members, and a batch takes differences of that mean. Only the leader
can explain the remaining, idle time: it is `export` while a part waits for an exporter or a job for its publication, and otherwise `waiting`.
The seconds are stored in the batch's summary with each job's outcome, and otherwise after 5 s or 5% of the batch's time.

A reader cannot tell whether a response is late because of the producer's disk or the link. A wait within a payload counts as network. A wait for
the first byte counts as disk if this worker's own disk is busy, since every worker is a producer too. So one slow producer's disk appears as
`network` on the others, and `slow_machines` has to name it.

## Measurements

Three workers of one thread, in `tests/test_limiting_resource.py`, on a host with a load of two to four times its cores:

| Case | Largest share | Range in 20 runs |
| --- | --- | --- |
| 300 F2 jobs on 1.8M flows | `cpu` | 0.85-0.92 |
| Disks of 0.5 MB/s | `disk` | 0.84-0.95 |
| Links of 0.15 MB/s, disks of 4 MB/s | `network` | 0.71-0.85 |
| A paused client | `export` | 0.97-1.00 |
| All workers killed | `waiting` | 0.99-1.00 |

In three batches of 6-8 s, the sampling thread of a worker with four threads took 17-19 ms of its 6.0-6.7 CPU s, or 0.3%. Each I/O call also
pays two atomic additions. The builds before and after were not timed against each other.

A wrong guess: 400 F2 jobs on 300,000 flows were expected to be limited by the CPUs. They took 0.5 s, of which 41% were `cpu` and 59% `waiting`.
Planning, the ledger and the work since the last heartbeat all count as waiting, which decides the result of so short a batch.

Concurrent batches get the same worker shares. Dividing a disk queue among them would not tell an operator what to buy.
