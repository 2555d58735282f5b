# What a lost or slow worker costs

**Problem.** One lost producer restarted every reducer that was still reading. With fetches slowed to make the tasks long, ten crashes
per fault-free duration aborted a sort at 1% and 9% done, and a slow but healthy cluster aborted with no crash at all.

## Readers keep their input

A reader that has read source A must skip A's replacements, and one that has not must read all of them. So the replacements must cover
exactly A's units. `UnitTable` keeps a *gap* for each lost source, and accepts only attempts that lie within one gap.

- *Sending each reader the whole new source list* costs workers squared per failure. Not built.
- *Sending one replacement once the gap is filled* (chosen). Until then nothing has been promised to any reader, so the original can
  still return and cancel its repetition.

`scheduler.md` rejected waiting readers, because they hold the memory that the recovery needs. The admission queue now resolves that:
a recovery ranks first, running scans give up their tails for it, and only a real deadlock cancels the youngest waiting reader.

`python -m bench.shuffle_faults`: 24 workers of 32 MiB, 24M flows, 60 ms per fetch, a busy host, one run each, checked by the
oracle except where noted. The release was measured earlier, on another machine.

| Scenario | Release | Now | Repeated bytes |
| --- | --- | --- | --- |
| No fault | 22.5 s | 22.1 s | 0 |
| One pause of 1.5 s | 34.4 s | **42.5 s** | 0 |
| Two crashes, stall timeout of 1 s | Aborted | 22.5 s | 0 |
| Exactly 10 crashes | 7% done after 80 s | 24.4 s | 0 |
| 10 crashes per fault-free duration, twice | Both aborted | 23.8 and 23.8 s, with 8 and 12 crashes | 0.11% and 0 |
| 500 ms per fetch | Aborted | 45.4 s, on 8M flows, unchecked | 1.3 MB |

The repeated bytes exclude what a killed worker could not report. **The pause became worse.** The paused worker's scan took a fraction
of a second to repeat, so it was replaced before it returned. The inferred cause is that its peers then hold two or three sources each,
and this failpoint charges 60 ms per request whatever its size. A killed worker's files were back before their replacement was complete.

## Suspect and lost

An attempt is given up when its worker has been silent for as long as repeating it would take, which costs at most twice the best
choice in hindsight. A fixed timeout is either too long for tasks of 100 ms or too short for scans of 20 minutes.

## Slow machines

On the 16 machines of the cold benchmark, one run each against 89.9 s, with the first version:

| Fault | Seconds | Finding | Change |
| --- | --- | --- | --- |
| One disk at a tenth | 103.5 | Detected at 5 s. All waited 4 s for the end of its first scan. | A slow worker's scan gets backups, and it gets no further scans. |
| One link at a tenth | 139 | Never detected | Evidence accumulates instead of restarting. |

**Giving a slow worker a share in proportion to its speed** (7b87fe1, removed in a3b07fe) gains at most 0.6% on 16 machines, and keeps
the slow machine in every barrier and every reader's list.

**Readers queue at the slowest producer however small its deficit is**, as in any closed queueing network. A queue alone therefore
proves nothing, and the producer's rate is compared with the median worker's peak. The first version wanted both signs for 2 s without
interruption, which worked in the simulation. A really saturated link also delays heartbeats, which probably kept resetting it. On 100
workers of an overloaded host, that version called three healthy workers slow in one run, so a bottleneck must now hold up a fifth of all
readers. On 250 real machines without an injected fault, several were still called slow, some at a CPU speed of 0.33, so the limit for
scans went from a third to a quarter. One such machine stayed unused for a whole batch, so a moderately slow CPU is now tried
again after 10 s.

The second version still took 144 s with the slow link. The log showed why: the worker kept becoming suspect and returning, which
cancelled each recovery, and readers whose requests had timed out were not counted as waiting for it. Both now count as evidence, and an
avoided worker's outputs are not adopted again. These last changes were tested only in the simulation and on one host.

**If every producer is slow, each is the bottleneck in turn.** With 500 ms per fetch, the leader called a link slow 21 times, each move
added sources, and the sort had a quarter of its parts after 9 minutes. It now moves the outputs of at most one worker in 50, plus one.

**Recovery looks like slowness.** In the simulated night, with about 13 stragglers, 77 workers were called slow. Most were replicas that
repeated a lost scan beside their own. Ignoring those left 8.

## Partitions

The release blamed a producer once two readers had failed, which in a split of 2 against 3 workers blames both sides in turn. The
leader now keeps the broken links, and avoids a greedy vertex cover of them. A batch under that split aborted after 121-144 s; the test
of it now passes in 13-20 s, including the cluster's start. One later run of it never finished. The inferred cause is that the greedy cover
also held a worker of the larger side, so that all replicas of a group were avoided. Redundant choices are now removed.

## Two earlier observations

Both explanations come from reading the release's code. Neither was reproduced with logs.

**The sort that did not recover after ten crashes.** Each crash split a source into about 12, and the restarted worker had deleted its
files, so 24 sources grew to over 100. The failpoint slept 60 ms per request on a worker's only network thread, also for requests whose
reader had been cancelled. Parts therefore took over four times as long, and the queues on the workers with the most pieces could pass
the fetch timeout. Two timeouts discarded that producer's scans, which split them again and cancelled all readers. So the overload
sustained itself without further crashes. The pause above shows the first step of this: one replaced source doubles the time.

**The 57 s run during a partition** (`independent-check.md`) left no logs. The release has a mechanism of that size: a failed fetch
quarantined a worker for 20 s, and workers on both sides of a partition were blamed in turn, as in the split above. Whether that run
met it is unknown.

## Steady faults miss their goal

`python -m bench.fault_cost --workers 100 --cores 16 --steady 20`, one unchecked pair on 006302b: 29.7 s without faults, and 54.8 s with
36 faults and a slow worker, which was not detected. That is **1.85 times**, against a goal of 1.15, with 0.27% repeated bytes. On 25
workers and 4 busy cores, one run each, a slow worker alone cost 1.09 times and 14 kills 1.18 times. Little work is repeated, but every
reducer needs every producer, so each fault stops all of them for its detection and recovery, and the faults are 1.5 s apart. A recovery
now stops scans after 50 ms instead of 1 s, and a source's grace period is a fifth as long. Their gain has not been measured.

## A slow worker that was never named

`test_slow_worker_gives_up_its_units_and_is_named` failed in 4 of 16 concurrent runs. The first guess was that a backup replaced the slow scan
before the 3 s of evidence; waiving them for stragglers left 3 failures in 24. In fact each slow scan lost its tail and ended just
under 3 s, and the worker then received another. The run times of consecutive slow scans now add up, and 24 of 24 runs pass.

## A stuck scan without a backup

`test_straggler_gets_a_backup` once passed its deadline, and its logs were not kept. Backups waited until as many tasks had finished as were
running, which never happens if a scan's only task is stuck. A new test reproduces that case. A task that has not advanced for five backup
delays now gets its backups regardless.
