# Recoveries that repeat less and block less

**Problem.** In the simulated night, the oldest round lacked a source for 2.1-3.1 hours, and faults added 1.9-2.9 hours. Repeated
bytes were under 1%, and the disks' work grew by 2%. So the whole loss is waiting. All times here are estimates.

## Design

- **Placeholders.** A round's tasks are assigned while a source is recomputed, with a placeholder in its position. It has its own ID,
  because a returning worker replaces it with the lost source itself. Workers start such tasks after all others.
- **Partial outputs.** A repeated scan omits the partitions of delivered parts. Its output answers a request for one with an empty
  coverage, so the reader's check does not depend on the scheduler. A task whose exported part is lost later waits until the scan's other
  readers have started. The outputs that omit it are then repeated.
- **Precedence.** A recovery scan stops the other scans of its batch on its worker.
- **Paused sources.** A reader used to count as blocked only after its fetch timeout of 4 s. A recovery now lists the lost sources. From 32
  workers on it cancels their readers after 50 ms, until half of a shuffle's tasks have been repeated.
- **Source lists.** A session sends no list that equals its previous one. The saving was not measured.

## Results

One sample of row sizes, before the sorts had in-memory key windows. Without faults, the night takes 3.03 hours before and after.

| Hours with faults | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 4.90 | 5.88 | 5.44 |
| All changes | 3.88 | 4.63 | 4.45 |
| Without partial outputs | | 5.00 | 4.89 |
| Without placeholders | | 4.40 | 4.51 |
| All changes, and 8 copysets per worker | | 3.67 | 3.66 |

Placeholders were expected to gain most, and gain nothing in this night, where faults rarely overlap. They bring the whole gain of the
simulated paced benchmark, where some source is always missing: 464 and 502 s, against 543 and 546 without them. Partial outputs gain 0-3% there.

**The target of 1.14 times the fault-free time is missed.** The simulation of the paced benchmark, with an earlier planner for the old
figures, went from 1.52-1.68 to 1.34-1.46 times. It was not measured on real processes; `detection-under-churn.md` has churn.

## What still limits it

- Twelve peers must read the lost machine's 836 GB, which takes 35 s however little they write. Detection adds 15-20 s in steps of 5 s.
  A fault arrives every 220 s, so without other work the floor is about 1.3 times.
- Only a scan is not blocked by a lost source. But a part task and its output take up to 46 of 52 GiB, so the next scan's 17 GiB do not fit beside
  a blocked reader. With parts sized for the mean row, the night takes 2.87 hours, and 3.95-4.03 with faults (before: 3.99-5.27).

## Not built

- More copysets: see `fourth-copy.md`.
- Swapping out a blocked reader, to avoid its cancellation. Its small heap blocks would stay, and a worker of 32 MiB has no room for them.

## The aborts on 4,000 machines

The simulation never copied a lost machine's segments, so in a long run some group lost all three replicas. Each copyset now gets a
substitute after `repair_grace_seconds` and the time of the copy. The copy's disk load is not charged; an audit put it at 1.5% of the night.
Without faults, 4,000 machines still take 9.56 hours. One run with faults was stopped after an hour of real time, so the fix is unconfirmed.
