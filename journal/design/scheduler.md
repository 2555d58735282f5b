# Scheduling, retries and leader changes

**Problem.** Ten of 1,000 workers fail during every job, a partial sketch must be added exactly once, and the leader must stay
under half a core. These were design choices, made by reasoning before any code; the measurements are in `fault-costs.md`.

## Task granularity

- *Several scan tasks per worker*, each with its own replica set, spread a lost worker's share. But each task emits its own
  partial sketches, so the normal case would pay 4-10 times the traffic for the rare one.
- *One task per worker, split on failure* (chosen). A stage tracks units (segments), not tasks, and accepts any attempts that do
  not overlap. The same rule covers retries, backups of stragglers and adoption after a leader change.

Coverage was specified as intervals over the segment order. A worker's segments are scattered, so that would send each reducer
2M intervals. An additive digest (count, records, sum of ID hashes) is 24 bytes per producer, and detects a repeated or missing
unit with probability 1 - 2^-64.

## A reader that loses a producer

Waiting inside the task for a replacement saves its progress, but waiting readers hold the memory that the recomputation needs,
which can deadlock. Readers fail instead, and plans keep tasks small. A reader that has already finished reading is left alone.

Who is at fault when a fetch times out is unknown. One complaint moves the reader's tasks; a second reader's complaint moves
the producer's data. So a broken link between two workers costs no recomputation.

## Durable parameters

Checkpointing each plan's state would put serialization code in every job kind. Instead plans are deterministic functions of
their reports, and a new leader replays them. Reports are written with the next round's ledger entry, since nothing depends on
them before: one etcd write per round.

A leader that loses its lease re-executes its program. No component needs a shutdown path.

## Wrong guesses

- **A leader with a lease can work.** The fault harness cut the leader off from every worker but not from etcd, and the cluster
  hung. Resigning when workers are silent would rotate leadership forever when they are really down, and reset every stall
  timeout. Instead a standby takes over when most workers tell it that the leader is unreachable.
- **A backup after 1 s is harmless.** On an overloaded host, backups with no quota gave one of 16 workers 1.74 times the mean of
  a sort. The threshold is now 2 s, and backups raise the quota by at most a quarter.
- **Equal task counts give equal bytes.** Parts have equal row counts, but the IPv6 parts at the end of the key range have 1.7 times
  the bytes. A worker that was busy at first got only those: 1.77 times the mean, on 13 workers of a loaded host. A worker's k-th
  task now comes from the k-th stripe of the range.
- **One budget check per round is enough.** Fault schedule 141 killed every process. The resumed job's retries were charged while
  its next ledger entry was being written, and it succeeded with 4 rounds used of 3. The budget is now checked again under the lock
  that counts the round.
- **One namespace is enough.** Two layers each defined `InputReader`; the program linked, and crashed in a destructor.
  `make lint` now rejects a repeated type name.
- **One crash cannot use up a budget of three.** It did in 5 of 8 runs of a sort with one task. The task ran again before its
  dead worker was noticed, read everything but that worker's chunks, and failed; the next attempt made it two shuffles. Retries
  now wait 0.5 s after a part or a producer is unreachable, unless a second reader has confirmed the producer's loss.
