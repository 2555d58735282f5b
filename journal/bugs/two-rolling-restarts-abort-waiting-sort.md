# Two rolling restarts aborted a waiting sort

**Found by** lead developer (a model). `test_waiting_parts_survive_rolling_restarts[one_part]` failed once on two cores, with
`retries repeated its full shuffle 2 times`. The log was lost, and 48 further runs on two cores passed. The first two causes give
that message when a test forces them, so it is unknown which one occurred.

**Causes.**

- A part was lost with its leader, or just before. The new leader knew of no loss, so it kept the repeated part in memory too, and
  the next restart lost it again.
- The restart of the next worker killed the repeating task after it had read its input.
- A new leader waited only 2 s for a restarting worker that had a saved part.

**Fix.** The charges are unchanged.

- A stage with traffic in the ledger has one spare round less for the scheduler, and none if some of that traffic was a retry.
- `cluster restart` and `cluster wait` wait up to 30 s for the tasks of a stage whose retry budget is low.
- A new leader starts no task of such a resumed stage in its first 10 s, while a member is absent.

**Not covered.** A crash, or a restart during a task that takes longer than 30 s, can still exhaust the budget.

**Cost.** Those waits. With the default budget, the outputs of a resumed full shuffle are saved to scratch space.

**Test.** `test_rolling_restarts.py` has one for each cause.
