# Sharing and balancing scans in the scheduler

**Problem.** Beyond memory, the nightly batch read its dataset 34 times, because every plan scanned alone. A scan was one fixed task per
worker, so one stuck worker doubled it. Placement walked every segment under the mutex that heartbeats needed. None of this code had a
unit test, since it used the real clock and sockets.

## Structure

`SchedulerCore` takes events and a time, and returns commands. `TaskGraph` is its only writer of state, and the placement policies read
it and call its transitions. `WorkerSessions` answers polls under its own lock and queues them as events. A scan has at most 131,072
units besides one per group, whatever the number of segments. The same core runs in the simulation (`simulated-night.md`).

## Where scans are shared

- *In the planner*, by plans that yield steps to a merger. Every plan would become a state machine, and a plan's replay would depend on
  the other plans' timing. Not built.
- *In the scheduler* (chosen). Stages keep their own attempts and outputs, and a task carries one attempt of each. Nothing about the
  sharing is durable, and a stage that fails or is cancelled drops out alone.

A scan is held while another open plan could join it, for at most one scan's estimated time. With 4 workers of 512 MiB and 24M flows,
the nightly batch then makes 4 scans of the flows. On the 16 machines of the cold benchmark it read 217 B per record instead of 877,
together with the new scan driver and shuffle; the scheduler's own share of that was not measured apart.

## One task per worker, which grows and shrinks

- *Short tasks*, about a minute each. Each one writes its own sketches, which cost about 30 ms and up to 30 MB per thread, ends a run of
  the shuffle, and is one more source for every reader. Not built.
- *Granting units on demand.* A leader failover would stop every scan, and a small job would pay a round trip. Not built.
- *Assigning everything, then moving unclaimed units* (chosen). The leader asks a late task to drop units, and when the heartbeat
  confirms that, appends them to another replica's running task. A scan under a second long never sees an update.

## Parts in memory

A streamed part is a memory file, charged to the admission queue. The exporter and the RPC layer needed no change, since it still is a
file. A part moves to the disk only if it outgrows the free memory, or if it blocks other work.

## Wrong guesses

- **A plan's last scan tells whether it is waiting.** At 110 MiB per worker the sketches had two scans, of which the second had been
  shared and the first was waiting. Every sort's scan was then held for that plan, 2 s each with idle cores, and the warm batch took
  19.5 s against the release's 13. A plan with any waiting scan is now not waited for, and a hold ends early when no task runs.
- **A stage with pending tasks and none running is blocked.** That also holds for a moment between two waves of a sample round. It is
  the likely reason why one run's first scan left without its sort, which made five scans. Only waiting parts and recorded failures count now.
- **The next scan should always precede the previous reduce.** Where both do not fit the memory, that only delays the export: the
  cold benchmark's disks wrote nothing from 24 to 36 s. The three scan stages took about 268 of 368 MiB, and a reducer with its part
  just over 100. Such a reduce now runs first, and the sorts' planner leaves more room.
- **Waiting parts only hold back their own batch.** A batch whose client had died kept its parts in memory, and the next batch's sample
  round took 33 s. Parts now move to the disk once a task of another batch has waited for a second.

## Removed

The prefetcher's placement, the order of plans that applied only on one host, the part limit derived from one host's page cache, and the
rule that only some of 128 or more workers scan a small dataset.
